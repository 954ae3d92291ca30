"""Runs all checks on a history file, and prints the result."""

import json
import os
from collections import Counter

import check_accounts
import check_conversations
import check_posts
import check_requests
from model import History, is_indefinite

CHECKS = check_requests.CHECKS + check_conversations.CHECKS + check_posts.CHECKS + check_accounts.CHECKS
MAX_PRINTED_LENGTH = 1500
MAX_SAVED_VIOLATIONS = 40


def check_entries(entries):
    history = History(entries)
    for check in CHECKS:
        check(history)
    return history


def summarize_history(history):
    writes = history.writes_by_id.values()
    unanswered = [it for it in writes if any(map(is_indefinite, it.attempts))]
    faults = [fault for window in history.windows for fault in window["faults"] if not fault["error"]]
    return {
        "requests": len(history.calls),
        "events": len(history.events),
        "writes": len(writes),
        "unanswered_and_repeated": sum(len(it.attempts) > 1 for it in unanswered),
        "unanswered_and_never_repeated": sum(len(it.attempts) == 1 for it in unanswered),
        "leases": history.lease_count,
        "fault_windows": len(history.windows),
        "faults": len(faults),
        "hosts": len(set(history.entries["setup"][0]["hosts"].values())),
        "assertions": sum(history.check_counts.values()),
        "responses": dict(Counter(it["body"].get("code", "success") for it in history.calls)),
        "fault_kinds": dict(Counter(it["kind"].split()[0] for it in faults)),
        "promises": sorted({promise for name in history.check_counts for promise in name.partition(":")[0].split()}),
    }


def check_file(path, ignored_checks, has_self_test):
    with open(path) as file:
        entries = list(map(json.loads, file))
    history = check_entries(entries)
    summary = summarize_history(history)
    for name, value in summary.items():
        print(f"{name}: {' '.join(value) if name == 'promises' else value}")
    violations = {name: it for name, it in history.violations.items() if name.split()[-1] not in ignored_checks}
    with open(os.path.join(os.path.dirname(path), "report.json"), "w") as file:
        saved = {name: {"count": len(it), "evidence": it[:MAX_SAVED_VIOLATIONS]} for name, it in violations.items()}
        json.dump({"summary": summary, "check_counts": history.check_counts, "violations": saved}, file, default=repr)
    for name, evidence in violations.items():
        print(f"VIOLATION {name}: {len(evidence)} of {history.check_counts[name]}\n    {str(evidence[0])[:MAX_PRINTED_LENGTH]}")
    is_safe = all(": late " in name for name in violations)
    if has_self_test:
        from self_test import run_self_test

        is_safe &= run_self_test(entries, history, check_entries)
    print("FAILED" if not is_safe else "FAILED: only time limits" if violations else "PASSED: no violation")
    return 1 if not is_safe else 3 if violations else 0
