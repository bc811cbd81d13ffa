# Parts of a URL's secret were disclosed

**Found by** a model that tested release 0.5.0. It was a known issue.

| disclosure | cause | fix |
| --- | --- | --- |
| `/v1/network` published a password | It copied the network file's URLs | It omits user information and queries. A path can be an ordinary prefix, so it stays |
| A message had an API key that the provider quoted | Only the whole path and query were replaced | So is each segment, value and credential of 8 bytes or more |
| A message had the digits before an unescaped `/` in a password | They parsed as the port | A later `@` is an error if the URL has a port, a user name, or a host without a dot |

Refusing every `@` after the host would have refused ordinary webhook URLs. Tests: those of `crates/http/src/server_url.rs`.

**Cost.** A URL with both a port and `@` in its path must write `%40`.
