# Reconnection storms

## Problem

When 18,000 clients connected to one gateway at once, 832 were connected after 30 s, and 62,819 handshakes had been evicted. A full handshake pool evicted any
entry after 500 ms. In a burst every handshake takes longer, so each newcomer destroyed finished work, and its victim returned within 500 ms.

## Changes

| change | reason | cost |
| --- | --- | --- |
| A handshake that has sent a byte is evicted only for an address with fewer | Admitted handshakes finish. Silent sockets still go after 500 ms. | A flood holds an entry for 5 s. So a validator's port, which has listed keys and no such bursts, keeps the old rule. |
| A client waits as long as its slowest failed handshake took, up to 4 s, times 1 to 2 | The wait follows the server's backlog. | It returns up to 8 s late to a gateway that was paused. |
| Two threads at a lower priority perform the handshakes | 18,000 take 6 s of CPU time, which the votes shared. | Two mostly idle threads |

## Results

Three of four validators, 200,000 accounts, one gateway with 20,000 descriptors (1,230 handshakes), and all clients at one loopback address, on 10 AMD EPYC cores.
In the second column the gateway has restarted, and 16 connected clients pay 2,000 transfers/s throughout. A run ends at 18,000 connections, including those 16.

| | first connection | reconnection | p99 of the payers' worst second |
| --- | --- | --- | --- |
| Before, clients on 2 threads | 832 after 30 s | 9,148 after 30 s | 283 ms |
| Only the gateway's changes, 2 threads | 25.1 s | not measured | |
| Only the clients' backoff, 2 threads | 8.8 s | not measured | |
| Before, clients on 6 threads | 2.7 s | not measured | |
| After, clients on 2 threads | 13.6, 14.7, 24.9 s | 15.0, 17.8, 23.5 s | 21, 60 ms; one run has no figure |
| After, clients on 6 threads | 6.1, 6.3 s | 7.2, 8.2 s | 45, 92 ms |

With two threads, the clients' own CPU time is the limit. Either side's change alone ends the collapse, and the gateway's also does for clients of 0.4.0.
Neither is free: fast clients never collapsed, and now take 6 s instead of 2.7 s. In one run, the backoff alone was also faster than both together.
The likely causes are that a refused client waits 2 s or more, and that slow handshakes keep their entries. The gateway's two changes were not measured separately,
and neither were separate machines.

## Failures and rejected options

- The first backoff doubled after every failure beyond TCP. At a full port, an honest client then lost each free connection to others that retried every second,
  and `idle_connections_leave_a_gateway_its_descriptors` failed. An immediate refusal costs the server little, so only a slow failure lengthens the wait.
- The binary port has no session tickets. They would save one Ed25519 signature but not the key exchange, and the restart that causes a storm loses their key.
  The HTTP port has them, because they save its certificate chain.
