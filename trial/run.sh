#!/bin/bash
# One step of the first load's trials for each call.
export TMPDIR=${T:-$PWD/../t} SCALE=${SCALE:-1}; mkdir -p $TMPDIR; T=$TMPDIR; export XDG_STATE_HOME=$T/state
n=$(( $(cat $T/n 2>/dev/null || echo 0) + 1 )); echo $n > $T/n
[ -f $T/t0 ] || date +%s > $T/t0
late() { (( $(date +%s) - $(cat $T/t0) > $1 )); }
r() { late 455 && return
  case $1 in main) o="-Dx.copies=100";; around) o="";; one) o="-Dx.copies=100 -Dx.wave=${WAVE:-10000} -Dx.parts=8192";; b8) o="-Dx.copies=100 -Dx.builders=8";; all) o="-Dx.wave=10000 -Dx.parts=8192 -Dx.builders=8";; esac
  PERMACODE_JAVA_OPTS="$o" python3 trial/rig.py bin/permacode $T/in $T $1 "" "" ${2:-count} 2>&1 | tail -c 600; }
d() { late 470 && return; for i in 1 2 3; do dd if=/dev/zero of=$T/dd$i bs=4M count=${COUNT:-1150} oflag=direct conv=fsync 2>&1 | tail -1 | cut -d, -f3- & done; wait; rm $T/dd?; }
case $n in
1) grep -m1 'model name' /proc/cpuinfo; for h in 0 1; do bin/bench generate --scale $SCALE --hour $h --out $T/in$h; done; sync
   gcc -O2 -fopenmp trial/touch.c -o $T/touch; $T/touch ${GB:-100}; $T/touch ${GB:-100}; r main; d;;
2) r around check; r one check; r b8;;
3) r main; r around; r one; r b8;;
4) r main; r b8; r one; r around;;
5) d; r all; r main;;
esac
