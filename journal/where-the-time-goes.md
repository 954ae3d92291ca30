# Where the time goes

## Questions

One machine is overloaded at a twentieth of the peak, and no run has been larger than [a quarter](whole-peak.md). So only many machines can answer these:

1. What does the whole peak do on 128 hosts, which have as many cores as it should need? Which resource ends first, and on which hosts?
2. Of a send's time at a healthy eighth, how much is link delay, syncs, batching and queues?
