# The crisis with a cut and slow machines

## The questions

One machine runs a twenty-fifth of the crisis, or single routers at their share. These need more:

1. At a ninth of the size, with the cut, which calls miss their 2 s, and why? It needs about 100 cores. The answer chooses what to speed up.
2. Does the ninth keep 99% in its worst window while a tenth of its routers and gateways lose half of their time?
3. Only if so: does `country-crisis-full-then-cut.toml` meet its gates at full size, and where does its time go?
