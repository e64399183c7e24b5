# One player spoke for everyone's network

**Found by** a model that tested what one player can do to others in 0.4.0, with two scripts.

**How it showed.** A player opened 450 connections and answered timed packets 0.3 s late. Every watcher's updates then came 250 ms late. With 60 connections, it cut 400 watchers from 60 frames a second to about 15, and the node remembered that limit.

**Cause.** A node judges its own network by samples of its clients' links: 32 neighbouring sockets for a standing queue, and 128 reports for the ration. Each link's figure is its client's choice, and nothing asked whose they were.

**Fix.** Both samples go through `Votes`. One identity may fill a sixteenth of a sample, and one address a quarter. It takes two fifths to decide one. A connection has no vote before its Welcome.

**Not chosen.** One vote for each address, always. Behind a proxy that does not name its clients, or under a few generators of load, the node would never notice a full network. So addresses count only once the node's clients come from 16.

**Cost.** A report is compared with up to 128 earlier ones. A session thread on which fewer than 16 players use datagrams no longer cuts its ration.

**Left.** On a node whose clients come from fewer than 16 addresses, many guests of one address can still decide. So can several addresses together.

**Tests.** `late_answers_cut_the_ration_only_if_they_come_from_many_players` and `no_player_and_no_address_fills_a_sample` in `engine/sessions`, and `one_players_links_are_not_the_middle_one` in `server/node`.
