#!/usr/bin/env python3
"""Print regions.csv: the most populous H3 resolution 3 cells, each named by its largest cell.

Usage: python3 generate_regions.py < ../../zimra-bench/data/population.csv > regions.csv
"""

import csv
import sys
from collections import defaultdict

REGION_COUNT = 1024
# An H3 index ends with three bits for each of the resolutions 4 to 15.
FINER_DIGIT_BITS = 36


def main() -> None:
    regions: defaultdict[int, list[tuple[int, str]]] = defaultdict(list)
    for row in csv.DictReader(sys.stdin):
        cell = row["cell"]
        regions[int(cell, 16) >> FINER_DIGIT_BITS].append((int(row["population"]), cell))
    totals = [(sum(count for count, _ in cells), max(cells)[1]) for cells in regions.values()]
    print("cell,population")
    for population, cell in sorted(totals, reverse=True)[:REGION_COUNT]:
        print(f"{cell},{population}")


if __name__ == "__main__":
    main()
