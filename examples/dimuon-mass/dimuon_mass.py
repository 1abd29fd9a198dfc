#!/usr/bin/env python3
"""Find the J/psi and the Z in Kestrel's exported files, and plot the dimuon mass.

Reads every .root file in a folder with uproot and every .parquet file with
pyarrow. If there are both, it first checks that they agree in every column.
"""

import argparse
import sys
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import awkward as ak
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import uproot
from matplotlib.figure import Figure
from numpy.typing import NDArray

Floats: TypeAlias = NDArray[np.float64]


class Peak(NamedTuple):
    """A resonance, the window in which its median is taken, and its value in the CMS files (GeV)."""

    name: str
    label: str
    low: float
    high: float
    expected: float


PEAKS = [Peak("J/psi", "J/ψ", 2.9, 3.3, 3.095), Peak("Z", "Z", 80.0, 100.0, 90.70)]


def read(path: Path) -> dict[str, NDArray[Any]]:
    """Return each column of an exported file, with the objects of all events end to end."""
    if path.suffix == ".root":
        with uproot.open(path) as file:
            events = file["events"].arrays()
            return {name: flat_branch(events[name]) for name in events.fields}
    table = pq.read_table(path)
    return {name: flat_column(table[name].combine_chunks()) for name in table.column_names}


def flat_branch(branch: ak.Array) -> NDArray[Any]:
    """Return a ROOT branch's values."""
    return np.asarray(ak.flatten(branch) if branch.ndim > 1 else branch.to_list())


def flat_column(column: pa.Array) -> NDArray[Any]:
    """Return a Parquet column's values."""
    return np.asarray(column.flatten() if pa.types.is_list(column.type) else column.to_pylist())


def check_same(root: Path, parquet: Path) -> None:
    """Exit unless the two files of a block have the same columns and values."""
    a, b = read(root), read(parquet)
    if list(a) != list(b):
        sys.exit(f"{root} and {parquet} have different columns")
    for column in a:
        if not np.array_equal(a[column], b[column]):
            sys.exit(f"{root} and {parquet} differ in {column}")


def masses(path: Path) -> Floats:
    """Return the masses of the opposite-charge muon pairs in one file."""
    columns = read(path)
    return np.asarray(columns["dimuons_mass"][columns["dimuons_charge"] == 0], dtype=np.float64)


def in_window(mass: Floats, peak: Peak) -> Floats:
    """Return the masses in a peak's half-open window."""
    return mass[(mass >= peak.low) & (mass < peak.high)]


def plot(mass: Floats, path: Path, credit: str) -> None:
    """Draw the whole spectrum, and each peak beside it."""
    figure = Figure(figsize=(11, 3.8), layout="constrained")
    whole, *windows = figure.subplots(1, 1 + len(PEAKS), width_ratios=[2] + [1] * len(PEAKS))
    whole.hist(mass, bins=np.geomspace(2, 130, 240), histtype="stepfilled", log=True)
    whole.set(xscale="log", xlabel="Dimuon mass (GeV)", ylabel="Pairs per bin", title=f"{len(mass):,} opposite-charge pairs")
    whole.set_xticks([2, 5, 10, 20, 50, 100], ["2", "5", "10", "20", "50", "100"])
    for axes, peak in zip(windows, PEAKS):
        inside = in_window(mass, peak)
        axes.hist(inside, bins=40, range=(peak.low, peak.high), histtype="stepfilled")
        axes.set(xlabel="Dimuon mass (GeV)", title=peak.label)
        if len(inside) > 0:
            axes.axvline(np.median(inside), color="black", linewidth=1)
            axes.set(title=f"{peak.label}: median {np.median(inside):#.4g} GeV")
    figure.supxlabel(credit, fontsize=8)
    figure.savefig(path, dpi=110)


def report(mass: Floats, peak: Peak) -> float:
    """Print a peak's median, and return its distance from the expected value, in percent."""
    inside = in_window(mass, peak)
    if len(inside) == 0:
        print(f"{peak.name}: no pairs from {peak.low} to {peak.high} GeV")
        return float("inf")
    median = float(np.median(inside))
    off = 100 * (median / peak.expected - 1)
    print(f"{peak.name}: {len(inside)} pairs, median {median:.4f} GeV, {off:+.2f}% from {peak.expected}")
    return abs(off)


def main() -> None:
    """Run the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where `kestrel export` wrote")
    parser.add_argument("--plot", type=Path, help="write the plot to this PNG, PDF or SVG file")
    parser.add_argument("--credit", default="", help="a line under the plot")
    parser.add_argument("--within", type=float, metavar="PERCENT", help="fail unless both peaks are this close")
    args = parser.parse_args()

    roots, parquets = sorted(args.folder.glob("*.root")), sorted(args.folder.glob("*.parquet"))
    if not roots and not parquets:
        sys.exit(f"{args.folder} has no .root or .parquet files")
    twins = [path for path in roots if path.with_suffix(".parquet").exists()]
    for path in twins:
        check_same(path, path.with_suffix(".parquet"))
    if twins:
        print(f"ROOT and Parquet agree in every column of {len(twins)} files")

    mass = np.concatenate([masses(path) for path in roots or parquets])
    worst = max([report(mass, peak) for peak in PEAKS])
    if args.plot:
        plot(mass, args.plot, args.credit)
    if args.within is not None and worst > args.within:
        sys.exit(f"a peak is more than {args.within}% off")


if __name__ == "__main__":
    main()
