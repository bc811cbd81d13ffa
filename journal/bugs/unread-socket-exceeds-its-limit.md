# A socket whose client read nothing queued over 256 KiB

**Found by** one run of `unread_replies_do_not_exhaust_a_validator`, which sampled 263,680 bytes.

**Cause.** `TCP_NOTSENT_LOWAT` was 128 KiB, and the test allows twice that. But Linux exceeds the limit by a segment or more, and a socket's queue also holds the bytes in flight, which the client's window bounds.
A program with plain loopback sockets on Linux 7.3 wrote to 1,500 clients that read nothing, and took the maxima of `SIOCOUTQ` and `SIOCOUTQNSD` after each write:

| limit, KiB | writes | unsent bytes | in flight | both at once |
| --- | --- | --: | --: | --: |
| 128 | Random, up to 66,000 bytes | 185,485 | 64,143 | 241,127 |
| 128 | 262,496 bytes | 163,840 | 62,464 | 226,304 |
| 64 | Random | 167,424 | 64,020 | 221,458 |
| **32** | Random | 55,808 | 64,175 | 117,222 |
| **32** | 262,496 bytes | 47,616 | 32,768 | 80,384 |

So the old limit left a margin of 8% in those runs. The 263,680 bytes themselves were not reproduced.

**Wrong guess.** Writes of 128 KiB were blamed, and those to unlisted clients halved. Short writes of mixed lengths are the worst, so that rule is removed.

**Fix.** An unlisted client's socket has a limit of 32 KiB. Listed clients and outgoing connections keep 128 KiB. The test is unchanged.

**Cost.** While the network limits an unlisted connection, its writer wakes more often.
