#!/usr/bin/env bash
# `bitmap --table` of a million groups of one code each, whose names take 8 KB, runs out of memory.
# Right: it finishes, since only the groups' names must fit. CONTROL=1 has 10,000 groups.
source verification/known-issues/cases/lib/common.sh

[[ $CONTROL ]] && names=100 || names=1000
awk -v n=$names 'BEGIN { print "campaign,city,code"; for (i = 0; i < 1000000; i++) print "c" i % n ",t" int(i / n) % n "," i + 1 }' >hour.csv
pc bitmap hour.csv --column code --by campaign --by city --table --out table --memory 256m 2>said && right
must grep -qi 'out of memory' said
fault "$(<said)"
