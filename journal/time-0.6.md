# Where the time goes in release 0.6.0

## Questions for separate machines

One machine cannot carry 27 validators at the peak, and has neither a network's cost per packet nor steal time. So 41 hosts run `cluster-wallets` to answer:

1. Do the figures of [release 0.5.0](time-0.5.md) repeat after the fixes, and which functions and threads take the time on such hosts?
2. How far are the changed builds from the floor, in alternation with `9e626358`?
3. Do an overload and a checkpoint still let payments wait for many seconds?
