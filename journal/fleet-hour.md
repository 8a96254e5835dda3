# Halving the hour on a fleet

## The problem

The same rows cost 36 core-seconds on one machine and 325 on 250, where the hour takes 2.7 s. [Most of that](many-workers.md#the-last-run-at-c64d2abd) is waiting for the slowest machine, and for cold code.
`bin/bench fleet` shows a fleet's costs on eight cores: four nodes each get the strings, the rows and the 4,000 small pieces that one of 250 has.
