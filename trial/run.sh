#!/bin/bash
# One step of the first load's trials for each call.
export TMPDIR=$PWD/../t; mkdir -p $TMPDIR; T=$TMPDIR; export XDG_STATE_HOME=$T/state
n=$(( $(cat $T/n 2>/dev/null || echo 0) + 1 )); echo $n > $T/n
r() { PERMACODE_JAVA_OPTS="$2" REST=2 timeout 90 python3 trial/rig.py bin/permacode $T/in $T $1 "" "" ${3:-1} 2>&1 | tail -c 900; }
ONE="-Dx.wave=10000 -Dx.parts=8192"
case $n in
1) (while :; do echo $(head -1 /proc/stat | cut -d' ' -f3-10) $(awk '$3~/^(vd.|sd.|nvme.n.)$/{s+=$10}END{printf "%d",s/2048}' /proc/diskstats) $(awk '/^MemFree/{print $2}' /proc/meminfo) $(pgrep -fc 'load [u]sers'); sleep 1; done > $T/line) & s=$!
   timeout 290 bin/bench hourly --hours 0 --duckdb --plan UUID --rest 0 2>&1 | tr -s ' ' | tail -c 1900; kill $s;;
2) awk 'NR>1&&($11>0||p>0){printf "%.0f/%.0f/%.1f/%.0f ",($1+$2-u)/100,($3+$7-s)/100,($9-d)/954,$10/1e6}{u=$1+$2;s=$3+$7;d=$9;p=$11}' $T/line; echo
   bin/bench generate --hour 0 --out $T/in >/dev/null 2>&1; sync; sleep 12; r new "";;
3) r one "$ONE"; r old -Dx.copies=100;;
4) r new "" 2; r b8young "-Dx.builders=8";;
5) r one "$ONE" 2;;
6) for k in 1 2; do s=$(date +%s.%N); for i in 1 2 3; do dd if=/dev/zero of=$T/dd$i bs=4M count=1150 oflag=direct conv=fsync 2>&1 | tail -1 & done; wait; rm $T/dd?; done;;
esac
