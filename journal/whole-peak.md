# The whole peak on many machines

## Questions

One machine of 32 cores is overloaded at a twentieth of the peak, so it cannot answer these:

1. Does capacity grow with hosts? That needs two clusters with the same load for each host.
2. What limits a host on a real network: its cores, its packets, its memory or its disk?
3. Do the time limits hold while a host loses power, is partitioned or loses half of its CPU time?

## Size

A quarter of the peak is 612,000 operations a second. At 7,000 for each core-second, the best that a loaded fleet has shown at a tenth, that is 87 cores. The
busiest of 16 hosts does 10-12% of the work, which is 9-11 cores of its 8. So the first run has a tenth of the peak on 16 hosts, where the busiest
needs about 4 cores, and the second a quarter on 40 hosts. Both have 15,300 operations a second for each host.
