# What the fixes of lost data and wrong answers cost

0.6.0 (6d2a4da8) and 4df78ee6 ran in turn, three times each, on an AMD EPYC with 32 cores:

```sh
zimra-bench run scenarios/peak.toml --scale 0.02 --duration 85 --set warmup_s=50 --set cluster.zone_resolution=3 \
    --set load.sessions_per_terminal=4096 --set load.batch_interval_ms=6 --history /dev/null --report report.json
```

| | 0.6.0 | 4df78ee6 |
|---|--:|--:|
| Steal time, cores | 0.06, 1.9, 0.02 | 0.63, 0.99, 0.01 |
| Local send p99 during handoffs, ms | 57.4, 121.5, 55.5 | 77.3, 80.9, 52.9 |
| Feed load p99, ms | 31.9, 54.3, 30.2 | 38.2, 40.2, 28.8 |
| Operations per server core-second | 2,797, 2,749, 2,992 | 2,770, 2,741, 2,942 |
| Memory per account, KB | 19.69, 19.61, 19.67 | 19.93, 19.96, 19.85 |
| Log per account, KB | 9.49, 9.41, 9.43 | 9.66, 9.72, 9.70 |

Memory grew by 1.3% and the log by 2.8%. Each pair lost 0.3% to 1.7% of its operations per core-second, while 0.6.0's own runs span 9%.
The latencies are inconclusive: they follow the steal time, and only the third pair was quiet.

All six runs had no error and read back every acknowledged write. All missed the 25 ms limit of a feed load, and the three with steal time also those of sends.
