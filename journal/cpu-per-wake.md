# CPU time of a call between sleeping phones

## Problem

Protocol 4 cost 1.07 times the CPU time of protocol 3 on `sleeping-cost.toml`, with a gate of 0.8. Removing packets and frames gave 0.96.
