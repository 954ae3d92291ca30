# A far rename times out at a planned handoff

**Open.** Found by a model tester of the read path. It is a regression since 0.4.0, of low severity. No fix was tried.

**Promise.** Far requests do not time out across a handoff.

**Trigger.** No fault. Routes take about 110-150 ms (`dev` with `hop_delay_ms = 33`). Lagos accounts rename Suva groups through a Suva terminal.

**Symptom.** In 4 of the tester's 4 runs, 3 to 8 renames got 503 `outcome_unknown`, all 20-23 s after the start, around the second handoffs. The retry signal came in time, after 1.81 s. There was no error with 0.4.0 (2 runs) or without handoffs (1 run). The median rename rose from 1.04 s to 1.26 s.

**Caveat.** This profile also makes the round trip to a voter about 75 ms instead of about 10 ms. With nearby voters the regression is smaller, and may cause no error. Default `dev` had none. `full` was not run.

**Probable cause** (from reading the code; not bisected to one commit). Since b621185, each call that commits nothing waits for its own confirmation after its handler (`run_confirmed_handler` in zimra-core/src/handlers.rs). `set_title` ends with `get_conversation`, whose `ReadPages`, `GetSummaries` and local `GetReadState` add three round trips in series, which matches the 0.22 s. Also, a request whose ticket is unconfirmed when the lease moves runs again from the start, even if it has finished. [far-requests.md](far-requests.md) lists such restarts as a cause that it removed.

**The tester's suggestion.** Request a write's confirmation when it first calls another cell, and let local calls share the request's ticket.

**Test.** `far_rename_succeeds_across_handoffs` is expected to fail. It is opt-in, because it takes a minute and depends on timing: `cargo test -p zimra --test cluster far_rename -- --ignored`. It sends only the renames of the tester's workload, without the replies and deletions. In its first run, 7 of 480 renames got `outcome_unknown`, all about 21 s after the start. With `time_scale = 0.02`, which prevents handoffs, none did (1 run).
