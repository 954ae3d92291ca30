# `unsafe impl Send for NodeCore` rested on a comment (K25)

**Found by** a model reviewer, by reading. It never showed as a failure, and two readings found it sound.

**Cause.** A core moves between threads (thread-placement.md), and is built from `Rc`s and local tasks. That is sound only while no `Rc` leaves it.

**Change.** A constant in `node.rs` requires `Send` of the structured types that the core's public methods and `Outputs` take or return. An `Rc` in one of them no longer compiles.
There is no test at run time, because the compiler checks it.

**Not checked.** A new method must add its types to that list, and no thread-local variable may hold an `Rc`. The only ones in the crates that a core runs select a deliberate defect or serve tests.

**Rejected.** Removing the `unsafe` needs `Arc` and `Mutex` throughout the core and the service, or cores that never change threads.
