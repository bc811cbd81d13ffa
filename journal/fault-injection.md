# Fault injection on one machine

Faults must work without root, start at full load, and cost a fault-free run nothing. All figures here come from a
32-core machine that ran other builds at the same time.

## Partitions and delays

| option | verdict |
| --- | --- |
| Network namespaces with netem | Needs root or user namespaces. Not built. |
| SIGSTOP as a partition | The process's timers stop too, and it cannot delay. Not built. |
| One proxy in front of each validator | It cannot tell which relay a connection comes from, so a partitioned validator's relay would keep it current. Not built. |
| One listener for each (source, target) pair that a fault may affect | Chosen. Such a relay or gateway gets a network file of its own. |

Targets given by `count` are drawn before the start when possible, so that 13 targets do not put all 40 behind proxies.

## Byzantine validators

A dishonest copy of the validator would drift from the real one, and a flag inside the validator would ship dishonest
code in the product. So a proxy with the validator's key falsifies the real validator's responses. It runs in the
validator's process, which makes it a replacement for `validator run` on any host, and lets kills and pauses work
unchanged. With 4 validators at 200,000 transfers/s, the `sign_everything` process used 1.11 cores and the honest ones 0.93.

## Children that die with their parent

`PR_SET_PDEATHSIG` reaches stopped children too, which a pipe that the child watches would not. It fires when the
spawning thread ends, so one thread that never ends spawns all children.

## What the first runs showed

- One liar with a changing applied count kept `audit` at "moving" for good. Counts are now capped at the highest that
  more than f validators report.
- A recovery reported 2.4 billion missed transfers. Its reference was a validator whose Byzantine fault had just ended,
  and which lied for up to 20 ms more. A validator that has lied is no longer a reference.
- The audit pipelines 64 pages. 4 validators with 40 million accounts each took 0.52 s; 2,442 pages one at a time would
  take up to 24 s under load, where a response waits up to 10 ms for a commit.
