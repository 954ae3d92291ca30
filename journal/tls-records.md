# TLS records without rustls's buffers

## Problem

In a call-graph profile of a [busy cluster](busy-cluster-profile.md), rustls's reads and writes took 6.6% of all CPU time, or 8 us an operation. AES-GCM
itself took about 1. A terminal's connection is used every 40 ms, so its state has left the processor's cache by then. rustls keeps that state in about ten
allocations, which the caller cannot prefetch: the deframer's buffer of 4-18 KB, the state machine, two ciphers and three queues.

## Options

| Option | Verdict |
|---|---|
| rustls's unbuffered interface, as the ground side had | It removes the deframer's buffer, but still allocates and copies each record in both directions. |
| TLS in the kernel | It needs a module that a host may lack, and gives the kernel the same cold state. |
| **rustls for the handshake and the key schedule, through its interface for kernels; our own records** | Chosen. The keys are inside the connection, which is already prefetched, and all connections of an endpoint share one warm buffer. |

An [earlier entry](hot-cell.md#not-built) rejected this as hand-written security code. It is 170 lines, for one cipher suite, without session tickets or early data.
Its tests run each side against rustls's own record layer: all lengths, reads that divide a record anywhere, key updates at the limit and on request, each
changed byte, repeated and omitted records, and alerts. It sends no alert for a record that fails; it only closes the connection.

## Gain

Both builds ran at the same time on 8 cores of a shared machine, once, with 12,300 operations a second each.

| | Before | After |
|---|--:|--:|
| Operations per core-second | 6,410 | 6,648 |
| The generator's CPU time an operation, us | 52.8 | 49.0 |

Records now take 2.3% of the profile. Latency and failover time are not affected. An established connection no longer keeps a buffer.
