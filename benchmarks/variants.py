"""Experiment: run the journal benchmark and a rated run for each variant."""

import json, os, subprocess, sys


def run(*arguments, **environment):
    return json.loads(
        subprocess.run(
            [sys.executable, "-m", *arguments, "--json"],
            env=os.environ | environment,
            stdout=subprocess.PIPE,
        ).stdout
    )


def run_journal(case, **environment):
    result = run(
        "benchmarks.journal", "--seconds", "1.5", "--repeats", "1", "--cases", case, **environment
    )[case][0]
    return [
        round(result.get(key, 0) / 1000) for key in ("records_per_second", "records_per_cpu_second")
    ] + [result["p99_ms"]]


print("etcd", run_journal("etcd"))
for variant in sys.argv[1:]:
    commit, flight, *malloc = variant.split(",")
    environment = {"JOURNAL_COMMIT": commit, "JOURNAL_FLIGHT": flight}
    if "b" in malloc:
        environment["JOURNAL_NO_BLOCKS"] = "1"
    if "m" in malloc:
        environment["GLIBC_TUNABLES"] = (
            "glibc.malloc.trim_threshold=200000000:glibc.malloc.mmap_threshold=30000000"
        )
    rated = run("benchmarks.whole_run", "rated", "--duration", "2s", **environment)
    print(
        variant,
        run_journal("peak", **environment),
        [
            rated[key]
            for key in ("journal_wait_p50_ms", "journal_wait_p99_ms", "checker_cpu_seconds")
        ],
        flush=True,
    )
