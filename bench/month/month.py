"""Writes a skewed month of events, as DIR/dt=DAY/hour=HH/a.parquet. See docs/counts.md.

Three rows in ten have a new id. The others return after a log-uniform time, and a few ids of each
hour are much the likeliest. A user has one of 200 countries, and a favourite among 5,000 campaigns
that half of its rows go to. Both are Zipf-skewed, so most groups have only a few users.
"""

import argparse
import datetime
import functools
import multiprocessing
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

Words = NDArray[np.uint64]
Fractions = NDArray[np.float64]

HOURS = 720
EARLIER_HOURS = 120
HEX = np.frombuffer(b"0123456789abcdef", np.uint8)
DIGIT_PLACES = [place for place in range(36) if place not in (8, 13, 18, 23)]
CAMPAIGNS = pa.array([f"campaign-{number}" for number in range(5000)])
COUNTRIES = pa.array([chr(97 + number // 26) + chr(97 + number % 26) for number in range(200)])
EVENTS = pa.array(["view", "click", "buy"])


def mix(words: Words) -> Words:
    words = (words ^ words >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ words >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return words ^ words >> np.uint64(31)


def trait(ids: Words, number: int) -> Fractions:
    """A fraction that is the same whenever the user comes."""
    return (mix(ids * np.uint64(4) + np.uint64(number)) >> np.uint64(11)) / 2.0**53


def zipf(fractions: Fractions, choices: int) -> NDArray[np.int32]:
    return ((choices + 1) ** fractions - 1).astype(np.int32)


def uuids(ids: Words) -> pa.Array:
    raw = np.stack([mix(ids + np.uint64(1)), mix(~ids)], 1).astype(">u8").view(np.uint8)
    text = np.full((len(ids), 36), ord("-"), np.uint8)
    text[:, DIGIT_PLACES[0::2]] = HEX[raw >> 4]
    text[:, DIGIT_PLACES[1::2]] = HEX[raw & 15]
    offsets = np.arange(len(ids) + 1, dtype=np.int32) * 36
    return pa.StringArray.from_buffers(len(ids), pa.py_buffer(offsets), pa.py_buffer(text))


def write_hour(out: Path, rows: int, hour: int) -> None:
    random = np.random.default_rng(hour)
    now = EARLIER_HOURS + hour
    new = rows * 3 // 10
    hours_away = ((now + 1) ** random.random(rows - new)).astype(np.int64) - 1
    among_their_hour = (new * random.random(rows - new) ** 3).astype(np.int64)
    returning = (now - hours_away).clip(0, now) * new + among_their_hour
    everyone = np.concatenate([now * new + np.arange(new), returning])
    ids = random.permutation(everyone).astype(np.uint64)
    interest = np.where(random.random(rows) < 0.5, trait(ids, 1), random.random(rows))
    table = pa.table(
        {
            "user_id": uuids(ids),
            "campaign": CAMPAIGNS.take(zipf(interest, len(CAMPAIGNS))),
            "country": COUNTRIES.take(zipf(trait(ids, 2) ** 1.5, len(COUNTRIES))),
            "event": EVENTS.take(np.searchsorted([0.94, 0.99], random.random(rows))),
        }
    )
    day = datetime.date(2026, 9, 1) + datetime.timedelta(hour // 24)
    folder = out / f"dt={day}" / f"hour={hour % 24:02}"
    folder.mkdir(parents=True)
    pq.write_table(
        table,
        folder / "a.parquet",
        compression="zstd",
        compression_level=1,
        use_dictionary=["campaign", "country", "event"],
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows-an-hour", type=int, default=100_000)
    options = parser.parse_args()
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        write = functools.partial(write_hour, options.folder, options.rows_an_hour)
        pool.map(write, range(HOURS), 8)
