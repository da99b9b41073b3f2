# Where the time goes

## The question

At full size, how far are a call, a login and a recovery from the least time that the links allow, and what takes the rest? One machine cannot answer that:
the load needs about 500 cores, and the uplink's overhead depends on the number of links. [The first run at full size](country-at-full-size.md) collapsed, and
recorded too little to say why. The next one samples every machine each second, and has more spines and lighthouse groups.
