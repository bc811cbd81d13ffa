# No new transfer without a connected quorum

## Problem

The driver sent each batch to whichever validators were available. With 14 of 40 stopped, a transfer could not become final, but
the other 26 locked it. An open batch also outlives its submitters by up to 10 s, so the transfer could be sent again after its
`pending` reply. Locks at more than f honest validators can never be withdrawn, because the faulty ones may hold the
certificate. So no design for expiry could cancel a payment that was attempted during such an outage.

## Options

| option | result |
| --- | --- |
| Answer `pending` at once | A direct client starts with no connection, so its first payment would fail, as would those during a gateway's reconnection. |
| Send no vote request at all without a quorum | A transfer that has locks gains nothing, and votes could no longer accumulate while connections come and go. |
| **Start no batch without a quorum** | Chosen. The batcher's queue already counts against a gateway's window, which bounds it. |

The first two were rejected by reasoning, without a run.

## Decision

A transfer stays in the batcher's queue while fewer than q validators are connected. It leaves at the poll after the q-th connection.
The scan that answers expired submitters also drops every queued transfer that has no submitter left, including one that waits for a retry.
A dropped transfer is not overdue, because its resubmission is new work.

An ordinary payment has no new state or message. A poll compares one more bit count, and a scan looks up the attempt of each queued transfer.

## Limits

- A connected validator may be paused, recovering or out of disk space, and a lost route is noticed only at the connection's timeout. A transfer
  still leaves locks then. Waiting for q active statuses would cost a direct client a round trip.
- A batch that has started keeps collecting votes, and can become final after `pending`.
- A resubmitted transfer finds its certificate through its votes. Without a connected quorum, only the gateway's cache now has it.

## Evidence

The driver's tests count the requests: none with 26 of 40 connected, and none after `pending`. A process test kills two of four validators, and
submits through a gateway and directly. Neither remaining validator has a lock, and both transfers become final after the restart.

A first attempt to show this with `wallet pay --exclusive` at n = 40 showed nothing: a newly opened wallet reads its account from a quorum
before it signs, and `payroll` reads it again after its prompt. The rule matters for open wallets, and for transfers that are already signed.
