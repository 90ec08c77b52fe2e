"""Writes Parquet files with Arrow and DuckDB into a folder, and beside each what those programs read from it.

NAME.rows has a line of JSON for each row of NAME.parquet, in the order of its column id.
keys.parquet has a column of each type, and keys.COLUMN.order has its ids as DuckDB sorts them by that column.
"""

import base64
import decimal
import json
import math
import os
import random
import struct
import sys
import uuid

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 700
decimal.getcontext().prec = 100
rnd = random.Random(1)
T = pa.types


def float_text(x, bits):
    if math.isnan(x) or math.isinf(x):
        return json.dumps(json.dumps(x))
    number = np.float64(x) if bits == 64 else np.float32(x)
    if abs(x) >= 1e21 or 0 < abs(x) < 1e-6:
        return np.format_float_scientific(number, trim="-")
    return np.format_float_positional(number, trim="0")


def time_text(count, unit):
    text = str(np.datetime64(count, unit))
    if "." in text:
        text = text.rstrip("0").rstrip(".")
    year, rest = text[1:].split("-", 1)
    year = int(text[0] + year)
    return (f"{year:04d}" if 0 <= year <= 9999 else f"{year:+05d}") + "-" + rest


def text_of(s):
    """Returns an Arrow scalar as the manual says that it is written."""
    t = s.type
    if not s.is_valid:
        return "null"
    if isinstance(t, pa.JsonType):
        return json.dumps(json.loads(s.value.as_py()), separators=(",", ":"), ensure_ascii=False)
    if isinstance(t, pa.UuidType):
        return f'"{s.as_py()}"'
    if T.is_dictionary(t):
        return text_of(s.value)
    if T.is_floating(t):
        return float_text(float(s.as_py()), t.bit_width)
    if T.is_decimal(t):
        return f"{s.as_py():f}"
    if T.is_timestamp(t):
        return f'"{time_text(s.value, t.unit)}{"Z" if t.tz else ""}"'
    if T.is_date32(t):
        return f'"{time_text(s.value, "D")}"'
    if T.is_time(t):
        return f'"{time_text(s.value, t.unit)[11:]}"'
    if T.is_duration(t):
        return str(s.value)
    if T.is_struct(t):
        return "{" + ",".join(json.dumps(f.name, ensure_ascii=False) + ":" + text_of(s[i]) for i, f in enumerate(t)) + "}"
    if T.is_map(t):
        names = [text_of(entry[0]) for entry in s.values]
        names = [name if name[0] == '"' else json.dumps(name, ensure_ascii=False) for name in names]
        return "{" + ",".join(name + ":" + text_of(entry[1]) for name, entry in zip(names, s.values)) + "}"
    if T.is_nested(t):
        return "[" + ",".join(map(text_of, s.values)) + "]"
    value = s.as_py()
    return json.dumps(base64.b64encode(value).decode() if isinstance(value, bytes) else value, ensure_ascii=False)


def expect(name, table):
    with open(name + ".rows", "w", encoding="utf-8") as out:
        for row in table.sort_by("id").to_struct_array():
            out.write(text_of(row) + "\n")


def among(*edges, other):
    return lambda: rnd.choice(edges) if rnd.random() < 0.3 else other()


def between(low, high):
    return among(low, high, 0, 1, max(low, -1), other=lambda: rnd.randint(low, high) // rnd.choice([1, 1000, 10**9]))


def signed(bits):
    return between(-(2 ** (bits - 1)), 2 ** (bits - 1) - 1)


def floats(code, size):
    return among(0.0, -0.0, math.inf, -math.inf, math.nan, 0.1, 1.0, 100.0, other=lambda: struct.unpack(code, rnd.randbytes(size))[0])


def decimals(digits, scale):
    whole = between(1 - 10**digits, 10**digits - 1)
    return lambda: decimal.Decimal(whole()).scaleb(-scale)


def text():
    return "".join(rnd.choices('ab "\\\0\1\t\n\r!-é\u2028😀', k=rnd.randint(0, 4)))


def nullable(make):
    return lambda: None if rnd.random() < 0.2 else make()


def lists(make):
    return nullable(lambda: [make() for _ in range(rnd.choice([0, 1, 2, 5]))])


def maps(key, value):
    return nullable(lambda: list({key(): value() for _ in range(rnd.choice([0, 1, 4]))}.items()))


def runs():
    """Makes booleans that writers store as runs of any length."""
    while True:
        yield from [rnd.random() < 0.5] * rnd.choice([1, 1, 3, 9, 20, 37])


# These can be keys.
SORTABLE = {
    "bool": (pa.bool_(), runs().__next__),
    **{f"int{n}": (getattr(pa, f"int{n}")(), signed(n)) for n in (8, 16, 32, 64)},
    **{f"uint{n}": (getattr(pa, f"uint{n}")(), between(0, 2**n - 1)) for n in (8, 16, 32, 64)},
    "float": (pa.float32(), floats("f", 4)),
    "double": (pa.float64(), floats("d", 8)),
    "decimal9": (pa.decimal128(9, 2), decimals(9, 2)),
    "decimal18": (pa.decimal128(18, 18), decimals(18, 18)),
    "decimal30": (pa.decimal128(30, 11), decimals(30, 11)),
    "string": (pa.string(), text),
    "binary": (pa.binary(), lambda: rnd.randbytes(rnd.randint(0, 3))),
    "fixed": (pa.binary(3), lambda: rnd.randbytes(3)),
    "uuid": (pa.uuid(), lambda: uuid.UUID(int=rnd.getrandbits(128)).bytes),
    "date": (pa.date32(), between(-719528, 2932896)),
    "time_ms": (pa.time32("ms"), between(0, 86400 * 10**3 - 1)),
    "time_us": (pa.time64("us"), between(0, 86400 * 10**6 - 1)),
    "ms": (pa.timestamp("ms"), between(-62167219200 * 10**3, 253402300800 * 10**3 - 1)),
    "us_zoned": (pa.timestamp("us", "Asia/Tokyo"), between(-62167219200 * 10**6, 253402300800 * 10**6 - 1)),
    "ns": (pa.timestamp("ns"), between(-(2**63) + 10**9, 2**63 - 2)),
}
PAIR = pa.struct([("a", pa.int32()), ('b"é', pa.list_(pa.string()))])
pair = nullable(lambda: {"a": nullable(signed(32))(), 'b"é': lists(nullable(text))()})
OTHERS = {
    "null": (pa.null(), lambda: None),
    "nulls": (pa.list_(pa.null()), lists(lambda: None)),
    "half": (pa.float16(), lambda: np.float16(floats("e", 2)())),
    "decimal38": (pa.decimal128(38, 0), decimals(38, 0)),
    "decimal76": (pa.decimal256(76, 40), decimals(76, 40)),
    "far_date": (pa.date32(), signed(32)),
    "far_ms": (pa.timestamp("ms", "UTC"), between(-(2**62), 2**62)),
    "time_ns": (pa.time64("ns"), between(0, 86400 * 10**9 - 1)),
    "duration": (pa.duration("us"), signed(64)),
    "json": (pa.json_(), lambda: json.dumps({"k": [rnd.randint(0, 9), None]}, indent=1)),
    "category": (pa.dictionary(pa.int32(), pa.string()), text),
    "struct": (PAIR, pair),
    "structs": (pa.list_(PAIR), lists(pair)),
    "lists": (pa.list_(pa.list_(pa.bool_())), lists(lists(nullable(runs().__next__)))),
    "map": (pa.map_(pa.string(), PAIR), maps(text, pair)),
    "maps": (pa.map_(pa.int64(), pa.map_(pa.string(), pa.float64())), maps(signed(64), maps(text, nullable(floats("d", 8))))),
}


def table_of(columns, wrap):
    arrays = {name: pa.array([wrap(make)() for _ in range(ROWS)], t) for name, (t, make) in columns.items()}
    return pa.table({"id": rnd.sample(range(-100, ROWS - 100), ROWS), **arrays})


def write_with_arrow():
    table = table_of(SORTABLE | OTHERS, nullable)
    numbers = [name for name in table.column_names if "int" in name]
    for name, options in {
        "snappy": {},
        "plain": dict(compression="none", use_dictionary=False, use_compliant_nested_type=False),
        "small-pages": dict(compression="gzip", data_page_size=1, write_batch_size=7, row_group_size=190, dictionary_pagesize_limit=200),
        "v2": dict(compression="zstd", data_page_version="2.0", store_decimal_as_integer=True, write_page_checksum=True, write_page_index=True),
        "v2-small-pages": dict(compression="brotli", data_page_version="2.0", data_page_size=1, write_batch_size=3),
        "delta": dict(compression="lz4", use_dictionary=False, column_encoding={
            **dict.fromkeys(numbers, "DELTA_BINARY_PACKED"), "string": "DELTA_BYTE_ARRAY", "fixed": "DELTA_BYTE_ARRAY",
            "binary": "DELTA_LENGTH_BYTE_ARRAY", "bool": "RLE"}),
        "split": dict(use_dictionary=False, use_byte_stream_split=numbers + ["float", "double", "half", "fixed", "decimal30"]),
    }.items():
        pq.write_table(table, f"arrow-{name}.parquet", **options)
        expect(f"arrow-{name}", pq.read_table(f"arrow-{name}.parquet"))

    required = table_of(SORTABLE, lambda make: make)
    required = required.cast(pa.schema([f.with_nullable(False) for f in required.schema]))
    pq.write_table(required, "arrow-required.parquet", data_page_version="2.0")
    expect("arrow-required", pq.read_table("arrow-required.parquet"))

    pq.write_table(table.select(["id", "us_zoned"]), "arrow-int96.parquet", use_deprecated_int96_timestamps=True)
    read = pq.read_table("arrow-int96.parquet", coerce_int96_timestamp_unit="us")
    expect("arrow-int96", read.cast(pa.schema([("id", pa.int64()), ("us_zoned", pa.timestamp("us", "UTC"))])))
    return required


def write_with_duckdb():
    db = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    # DuckDB keeps these as other types, or with fewer digits.
    db.sql("""CREATE TABLE t AS SELECT * EXCLUDE (decimal76, "null", nulls, far_ms, far_date, time_ns, json, uuid) FROM 'arrow-snappy.parquet'""")
    for name, options in {
        "snappy": "",
        "v2": ", PARQUET_VERSION v2, COMPRESSION zstd",
        "v2-no-dictionary": ", PARQUET_VERSION v2, COMPRESSION lz4_raw, DICTIONARY_SIZE_LIMIT 0",
    }.items():
        db.sql(f"COPY t TO 'duckdb-{name}.parquet' (FORMAT parquet{options})")
        expect(f"duckdb-{name}", db.sql(f"FROM 'duckdb-{name}.parquet'").to_arrow_table())
    return db


def write_variants():
    """Writes sound files that Arrow reads and no longer writes, by changing their footers, and files whose pages have no values."""
    table = pa.table({"id": range(70), "nothing": pa.array([None] * 70, pa.int32())})
    for name, old, new, options in [
        ("plain-lz4", b"\x02id\x15\x0e", b"\x02id\x15\x0a", dict(compression="lz4")),
        ("no-value", b"\x04note\x18\x01x", b"\x04note", {}),
        ("uncounted", b"\x16\x8c\x01\x19\x1c", b"\x16\x00\x19\x1c", {}),
    ]:
        with pq.ParquetWriter(f"{name}.parquet", table.schema, store_schema=False, **options) as writer:
            writer.write_table(table)
            writer.add_key_value_metadata({"note": "x"})
        with open(f"{name}.parquet", "r+b") as file:
            data = file.read()
            start = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
            assert data[start:].count(old) == 1
            footer = data[start:-8].replace(old, new)
            file.seek(start)
            file.write(footer + struct.pack("<I", len(footer)) + b"PAR1")
            file.truncate()
        expect(name, pq.read_table(f"{name}.parquet"))
    for codec in "none", "snappy", "zstd":
        for dictionary in False, True:
            name = f"empty-pages-{codec}-{dictionary}"
            with pq.ParquetWriter(f"{name}.parquet", table.schema, compression=codec, use_dictionary=dictionary, data_page_version="2.0") as writer:
                for rows in table[:0], table[:1], table[:0], table[1:]:
                    writer.write_table(rows)
            expect(name, pq.read_table(f"{name}.parquet"))


def write_small():
    """Writes a few rows in each codec and encoding, for a test to damage."""
    os.mkdir("small")
    names = ["id", "bool", "int32", "int64", "double", "decimal9", "string", "binary", "fixed", "time_ms", "ms", "structs", "map"]
    table = pq.read_table("arrow-snappy.parquet", columns=names)[:40]
    deltas = {"id": "DELTA_BINARY_PACKED", "int32": "DELTA_BINARY_PACKED", "string": "DELTA_BYTE_ARRAY", "fixed": "DELTA_BYTE_ARRAY",
              "binary": "DELTA_LENGTH_BYTE_ARRAY", "bool": "RLE", "double": "BYTE_STREAM_SPLIT"}
    for name, options in {
        **{codec: dict(compression=codec) for codec in ("none", "snappy", "gzip", "brotli", "zstd", "lz4")},
        "v2": dict(compression="none", data_page_version="2.0", use_dictionary=False, row_group_size=25),
        "delta": dict(compression="none", use_dictionary=False, column_encoding=deltas),
    }.items():
        pq.write_table(table, f"small/{name}.parquet", store_schema=False, **options)


def write_cases():
    """Writes the files for which the tests have their own answers."""
    os.mkdir("cases")
    not_text = pa.array([b"ok", b"ok", b"caf\xe9", b"ok", b"ok"]).view(pa.string())
    twice = pa.array([[("a", 1)], [], None, [("a", 1), ("b", 2), ("a", 3)], [("c", 4)]], pa.map_(pa.string(), pa.int8()))
    users = [{"id": 1}, None, {"id": 3}, {"id": 4}, {"id": -5}]
    pq.write_table(pa.table({"user": users, "text": not_text, "map": twice}), "cases/bad.parquet", row_group_size=2)
    pq.write_table(pa.table({"id": ["7"]}), "cases/text.parquet")
    pq.write_table(pa.table({"id": pa.array([], pa.null())}), "cases/empty.parquet")
    julian = pa.table({"id": pa.array([1, 2], pa.int8()), "day": pa.array([0, -200000], pa.date32())})
    pq.write_table(julian.replace_schema_metadata({"org.apache.spark.legacyDateTime": ""}), "cases/julian.parquet")
    pq.write_table(pa.table({"id": range(1000)}), "cases/sorted.parquet", row_group_size=90, write_page_checksum=True)
    blobs = [rnd.randbytes(3000) for _ in range(4000)]
    pq.write_table(pa.table({"id": range(4000), "blob": blobs}), "arrow-large.parquet")
    expect("arrow-large", pq.read_table("arrow-large.parquet"))


os.chdir(sys.argv[1])
write_cases()
keys = write_with_arrow()
db = write_with_duckdb()
write_variants()
write_small()
pq.write_table(keys, "keys.parquet")
for column in SORTABLE:
    # DuckDB takes -0 for 0.
    sign = f'NOT signbit("{column}") OR isnan("{column}"),' if column in ("float", "double") else ""
    ids = db.sql(f"""SELECT id FROM 'keys.parquet' ORDER BY "{column}", {sign} id""").fetchall()
    with open(f"keys.{column}.order", "w") as out:
        out.writelines(f"{id}\n" for (id,) in ids)
