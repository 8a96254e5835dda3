# The hour on many warm workers

## The questions

One machine of 32 cores can't hold 250 nodes and 250 workers with two cores each, and its loopback has no latency. So these need real machines:

1. What do a machine's 332,000 rows cost on warm workers with TLS, on 8 machines and on 250? The difference is the price of each pair of machines.
2. Which steps of the command grow with the number of workers?
3. The scaled-down aged cluster passes. Does the real one, at 30 billion strings on capped disks?
