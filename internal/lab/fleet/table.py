#!/usr/bin/env python3
"""Prints where the nodes' time went in a job, from the files that `machine.sh sample` wrote on their machines."""

import argparse
import collections
import pathlib
import statistics

Sample = collections.namedtuple("Sample", "time user nice system idle iowait irq softirq steal server wrote peak_kb received sent")
COLUMNS = ["server %", "other %", "stolen %", "disk wait %", "idle %", "wrote MB/s", "in MB/s", "out MB/s"]
BULK_RATE = 10e6  # bytes a second; a node that writes less has ended


def read(path):
    """Returns a machine's samples. A power cut may have left part of a line, or zeros."""
    lines = [line.split() for line in path.read_text(errors="replace").splitlines() if "\0" not in line]
    return [Sample(*map(float, words)) for words in lines if len(words) == len(Sample._fields)]


def usage(samples, start, end):
    """Returns a machine's COLUMNS in a period, or None if it has too few samples or its server was restarted."""
    inside = [s for s in samples if start <= s.time <= end]
    if len(inside) < 2:
        return None
    d = Sample(*(after - before for before, after in zip(inside[0], inside[-1])))
    busy = d.user + d.nice + d.system + d.irq + d.softirq
    ticks = busy + d.idle + d.iowait + d.steal
    if d.server < 0 or ticks <= 0:
        return None
    shares = [100 * part / ticks for part in (d.server, busy - d.server, d.steal, d.iowait, d.idle)]
    return shares + [count / d.time / 1e6 for count in (d.wrote, d.received, d.sent)]


def last_bulk_write(samples, began, ended):
    steps = zip(samples, samples[1:])
    return max((b.time for a, b in steps if began <= b.time <= ended and b.wrote - a.wrote > BULK_RATE * (b.time - a.time)), default=began) - began


def percentiles(values, *percents):
    values = sorted(values)
    return [values[min(len(values) * percent // 100, len(values) - 1)] for percent in percents]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("began", type=int, help="the job's start, in Unix seconds")
    parser.add_argument("ended", type=int, help="its end")
    parser.add_argument("samples", type=pathlib.Path, nargs="+", help="one file for each node")
    parser.add_argument("--step", type=int, default=30, help="seconds in each row")
    args = parser.parse_args()
    began, ended, machines = args.began, args.ended, [read(path) for path in args.samples]
    peaks = [s.peak_kb for samples in machines for s in samples if began <= s.time <= ended]
    if not peaks:
        parser.error("no sample lies between those times")

    print(f"{'seconds':9}", *(f"{name:>11}" for name in COLUMNS), "  wrote: p10, p50, p90")
    for start, end in [(t, min(t + args.step, ended)) for t in range(began, ended, args.step)] + [(began, ended)]:
        if rows := [row for samples in machines if (row := usage(samples, start, end))]:
            wrote = percentiles((row[COLUMNS.index("wrote MB/s")] for row in rows), 10, 50, 90)
            print(f"{start - began:4}-{end - began:<4}", *(f"{statistics.mean(column):11.1f}" for column in zip(*rows)), *(f"{rate:6.1f}" for rate in wrote))
    ends = percentiles((last_bulk_write(samples, began, ended) for samples in machines), 50, 90, 100)
    print("Last bulk write: half by {:.0f} s, 90% by {:.0f} s, all by {:.0f} s".format(*ends))
    print(f"Peak memory: {max(peaks) / 1000:.0f} MB")


if __name__ == "__main__":
    main()
