# Where the time goes

**Question for separate machines.** On 32 cores, 400 servers and 5,000 clients reach half of the rate, with every core busy, so no
phase's time there says anything about the product. The heal rule, standbys and terms have never run at that shape with real round trips.
At 20,000 writes/s: which phases are long, do the machines compute or wait, and does a correct store pass?

The last such run had 168 of 206 cores busy and counted half of its time as stalled, so this one has 284.
