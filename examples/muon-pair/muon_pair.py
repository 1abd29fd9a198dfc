"""Crafts a Z that the reference menu saves to `muons`, by the rules of docs/detector.md."""

import math
import struct


def muon_pair(boards: int) -> list[bytes]:
    """Returns each board's payload for two opposite muons of 45.6 GeV."""
    c, m = max(1, boards // 30), max(1, boards // 60)
    t = boards - 2 * c - 3 * m
    firsts = [l * t // 6 for l in range(6)] + [t + 2 * c + i * m for i in range(3)]
    counts = [(l + 1) * t // 6 - l * t // 6 for l in range(6)] + [m] * 3
    hits: list[list[int]] = [[] for _ in range(boards)]
    for q, phi0 in (1, 1.0), (-1, 1.0 + math.pi):
        k = -q * 0.000299792458 / 45.6
        for r, first, count in zip((50, 150, 300, 500, 700, 800, 2000, 2200, 2400), firsts, counts):
            phi = round((phi0 + math.asin(k * r)) / (2 * math.pi) * 2**24) % 2**24
            hits[first + (phi * count >> 24)].append(phi << 40)
    return [struct.pack(f"<{len(h)}Q", *sorted(h)) for h in hits]
