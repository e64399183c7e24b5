# A refill delays the players who came first

**Found by** a model that read which tests had been eased. When refills became quick, two tests let 375 and 500 players move in a period where they had let 100, and none looked at the other players' delay.

**How it showed.** In the directory's model, a player who arrives costs as much in that period as three who play. An added edge that ends two thirds full then falls 44 ms behind in the last period of its refill. One that ends 55% full never does.

**Cause.** A node gets a quarter of its share in each period, up to the last. It then carries its whole share and those arrivals, which is 1.75 times the share. The refill slows only once the node is late.

**What failed.** A step of at most a quarter of the room that is left made nobody late. But a node that comes back then had 8,397 of its 10,000 players after 10 s, and the test of quick refills requires 9,000.
Slow refills had let players pile up on the survivors of each fault, and only a run at the peak can say which is worse. So the product was left as it is.

**Tests.** `a_refill_delays_no_player_of_a_node_that_ends_half_full` in `engine/parts`, and the test after it, which is expected to fail.
