# A second instance, and evidence of double signing

## Problem

A full copy of a validator, started beside the original, sees the original's later signatures and recovers. The original
sees that announcement and recovers too, and so on for ever. Nothing stopped either, and nobody else could tell who it was.

## Options for the proof

| option | result |
| --- | --- |
| Stop on a vote or an announcement that the validator does not remember. | An honest validator sees both after a rollback or an abandoned announcement, and a liar can replay them at any time. Rejected. |
| Stop after several recoveries in a short time. | A liar that holds several abandoned announcements can cause them. Rejected. |
| Put a process id into votes. | The format of votes is fixed, and an id alone does not show when it was signed. Rejected. |
| The relay challenges the validator's published endpoint. | It finds nothing if that endpoint is unreachable from its host, or leads to its own instance. Rejected. |
| **Each process draws a random id, and acts only on its own key's signature over that id by another process.** | A process that ended earlier cannot have signed it. Chosen. |

The heartbeats travel through the f + 1 validators that follow the signer in the committee. Each peer is a separate
channel, so a faulty one disturbs only its own. Stopping both instances would be simpler, but would turn a mistake into an
outage. The start times select one, and a wrong clock can only select the other.

Only the later instance answers first. In our first draft either could, and the later one could then exit with the only
copy of the evidence.

`RestartPreventExitStatus` does not cover Docker or a reboot, so the duplicate also leaves a marker beside its key.

The first draft polled statuses once a second, and would have done so for heartbeats. Statuses alone raised an idle relay
to 350 requests in 10 s with 10 validators, above the tested limit of 300. Both now use 5 s, and 1 s only while a
validator is inactive or a handshake runs.

## Evidence of double votes

A validator sees others' votes only in certificates, so never two for one slot. Remembering votes by slot in every
gateway would put work on the critical path. We built a probe instead: a relay that found an equivocation offered the other
transfer to each validator that showed a lock. It named a validator that signs everything, in a test with real processes.
But it broke the tested rule that a relay never offers a transfer of an equivocation, and a liar could avoid it by hiding
its locks. We removed it. Validators accept such evidence from anyone who holds both votes.

The quorum driver now compares the votes that it receives anyway.

| option | result |
| --- | --- |
| Index every voted transfer by slot. | One insertion for each transfer on the critical path. Not built. |
| Keep recent batches, and scan them after a conflict hint. | At 200,000 transfers/s, half a second is 100,000 probes for each of 200 batches/s. Not built. |
| Compare only with the other transfer's certificate. | It holds q votes, so it can lack the signer's, and a split slot has none. Not enough alone. |
| **Retain the transfers with a `Conflict` or `Applied` hint, and compare them with each other and with the certificate that their lookup finds.** | No work for each transfer without a hint. Chosen. |

The first transfer often has no hint. Its certificate names its batch, and the driver's 128 latest finished batches now
keep their votes, including spare and late ones. A certified transfer with a hint is retained only if its slot already is,
so a liar that refuses everything cannot fill the table.

Signatures are verified only for a pair that would be evidence. Invalid evidence suspends the checks of its signer for
1 s, and valid evidence ends them. Retained batches leave in FIFO order at an estimated 32 MiB. We did not measure the
cost under load.

Two votes count only in one incarnation. After a disk loss, an honest validator may vote for another transfer.

## Limits

- The pair can sign conflicting votes until the handshake ends. The survivor needs a recovery, which the runbook prescribes.
- A clone of a running virtual machine has the same id, and a copy without a relay sends no heartbeats.
- A driver misses a double vote if another driver received one of the votes and left it out of the certificate, or if the
  vote on an uncertified transfer arrives after its batch has finished. A forged pair hides its signer for 1 s.
- A driver submits evidence once. It is lost if no honest validator accepts that request.
- Evidence is public. It shows the equivocating sender, the sequence and hashes of the outputs.

## Second version: both instances stop

The choice of one survivor was wrong in four ways, found by a review and by tests with real processes.

- The survivor kept voting without the other's locks, so it remained one of the f faults until an operator acted.
- A clock that was three minutes behind stopped the original.
- After a failover, the published instance stopped and the unreachable one survived.
- With a symbolic link as `key`, the marker was not beside the watermark, and it was never synced.

| option | result |
| --- | --- |
| The survivor recovers automatically. | It still needs a choice of the survivor, and two hosts that a supervisor restarts would fence each other for ever. Not built. |
| Prefer the instance to which gateways are connected. | Behind a load balancer or during a DNS change, both are. Not built. |
| **Both stop voting, and an operator chooses.** | The pair already counts as one fault, so stopping both costs no fault tolerance. Chosen. |

Neither exits, because the first to exit would take the other's proof with it. `clear-duplicate` removes the watermark before
the marker, so no crash in between skips the recovery. The instance id kept its 24 bytes, so stored evidence still verifies.

**Replays.** Any delegate could overwrite a signer's heartbeat, and one that did so every 10 ms hid a copy for 70 s. We
considered one entry for each delegating validator, but no third validator has anything to add. The receiver now refuses them.

**A stopped relay.** A copy ran undetected while the original's relay was down. A connection from the copy's relay to the
published endpoint fails where that is unreachable from its host. So each successor's relay now fetches a heartbeat from the
published endpoint, with the same code as for its own validator. One instance then has two writers at each receiver, and a
cached heartbeat of one could overwrite the other's proof in every round. Relays therefore cache no signed heartbeat, and an
instance that has its proof repeats it in each. One signature for each receiver raised an idle relay with 10 validators to 304
requests in 10 s, above the tested 300, so the successors now share one.

**Limits.** If f + 1 operators each start a copy at once, none can recover. The simulator runs no second instance; it only
shows that no fault stops a single one.
