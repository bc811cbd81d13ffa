# The support page

**Problem.** A support desk had to use `curl` to find a payment, and a checkout of the network file to verify a customer's certificate. [The reference](../docs/reference/support-page.md) has the result.

| question | choice | alternative |
| --- | --- | --- |
| Who verifies a certificate? | The indexer, with `CertificateFile::verify` | The SDK's WebAssembly module would make `cargo build` need that target, or put a binary in the repository. It also gains no trust: the indexer would serve both the verifier and the validators' keys. A verifier in JavaScript would be a second implementation. |
| Where does a balance come from? | The indexer asks the validators, at most 20 times per second | It stores no balances, and a sum of its history is wrong after a gap. A gateway is another origin, which the policy would have to allow. |
| Does a balance need a credential? | At a private indexer, although it is public at a gateway | Any anonymous client could use up the shared rate. |
| How does a desk get access? | The existing signed query or token | A grant that lasts for days needs revocation, which a signed query lacks because it expires within an hour. |
| The script's language | JavaScript modules with JSDoc types, which `tsc` checks | Compiled TypeScript needs Node in the build, or generated files in the repository. |

**A side effect of verification.** `CertificateFile::verify` adds the file's key changes to the committee that it is given. An anonymous upload must not change the
keys that the indexer follows, so such a file is verified against a copy of the network.
