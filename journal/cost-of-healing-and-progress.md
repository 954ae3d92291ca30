# What healing, the progress entry and the write pipeline cost

`zimra-bench run scenarios/peak.toml --duration 40 --set warmup_s=20` at scale 0.01, three alternating runs on a quiet 32-core EPYC, built with thin LTO and
16 codegen units. Each commit used its own benchmark, so c971ff5 started from an offline preload. All six runs kept P1-P5 with no error and no election.

| | 0.5.0 | c971ff5 |
|---|--:|--:|
| Operations per core-second | 1,759, 1,913, 1,767 | 1,681, 1,760, 1,680 |
| Local send p99 around a handoff, ms | 71.7, 72.1, 72.3 | 73.9, 72.1, 74.2 |
| Feed load p99, ms | 24.8, 24.1, 24.9 | 24.8, 24.3, 25.1 |
| Context switches an operation | 5.31-5.34 | 5.59-5.62 |
| Frames; calls; syncs an operation | 2.78; 0.64; 0.45 | 2.84; 0.66; 0.46 |

The median throughput fell by 5%. The changes were not measured one by one. The 0.02 further calls an operation are about 500 a second, beside 180 handoffs a second,
so the directory commit of each lease is a suspect, but cannot be the only one. The sampling of memory and the lateness histograms are others.
