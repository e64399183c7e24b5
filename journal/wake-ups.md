# A busy thread wakes no others

## The question for separate machines

With 20,000 players of `action.toml` the writer was the limit, though its thread ran for only 79% of the time. One machine cannot play that load, since the bots and edges need 70 cores.
So: with the helper, are any calls still refused there, and where does the rest of the writer's time go? The same machines then play `surge.toml`, and edges that stall.
The layout has 100 server cores: 3 voters of 8, and 19 edges of 4.
