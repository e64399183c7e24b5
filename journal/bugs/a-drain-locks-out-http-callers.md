# A drain behind a proxy locked out HTTP callers

Found by a model that drained one of three voters behind each recipe, with 150 bots playing. The bots moved, but the recipes' test had tried only WebSockets.

- **nginx** repeats no `POST`, and `least_conn` chose the drained node, which had no players. 20 of 20 queries got status 503, and so would every repeat.
  Requests now go by turns, and only WebSockets by their number. `non_idempotent` would hide the 503, but would also repeat a call whose outcome is unknown.
- **HAProxy** passes TCP through, so a connection that was kept open stayed with the drained node and was refused for good. The same holds for a
  Kubernetes service. A draining node now closes the connection with its 503.

Until HAProxy has failed two checks, `leastconn` also sends a drained node's players back to it. The slowest delivery in a drain and a rolling restart took 2.6 s,
against 0.4 s behind nginx. `inter 250ms` made that 0.75 s, but it also gives the check's handshake only 250 ms, which a busy node could miss. `roundrobin` gave 1.0 s, but
does not refill a restarted node. The recipe now has `fastinter`, which hastens only the second check, and gave 1.2 s. These are single runs on a busy machine.
