# Where the time goes at full size

## Question

No run has had 50,000 peers on 1,000 one-core machines. With 13,000 peers on 260, the machines were saturated, but nothing said by what, or why the slowest lookups were slow.
Only the full size can show what a ring of 1,024 groups, a supervisor with 50,000 peers and a network of 1,000 machines add to that.
