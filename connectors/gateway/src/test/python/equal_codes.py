"""Prints what another dictionary's code decodes to, in a table that equals ours in every byte."""

import os
from contextlib import suppress

import flight_caller
import permacode
import pyarrow as pa

with permacode.connect(os.environ["FLIGHT"]) as gateway:
    users, devices = (gateway.dictionary(flight_caller.new_dictionary()) for _ in "ab")
    ours = users.load(pa.table({"id": ["ann"]}), "id").table.drop("id")
    theirs = devices.load(pa.table({"id": ["phone"]}), "id").table.drop("id")
    last = pa.concat_tables([ours, theirs])[1:]
    assert last.equals(ours, check_metadata=True)
    with suppress(permacode.Refused):
        print(users.decode(last, "id_code")["id_code_value"][0])
