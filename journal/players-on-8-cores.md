# Players on 8 cores

How many players hold a p99 of 50 ms with all servers on 8 cores, against SpacetimeDB 2.20 over the same link? Tens of thousands of bots need the other 24 cores of an idle machine.
