# A stranger stopped the quick fallback

**Found by** a model that tested what one player can do to others in 0.4.0.

**How it showed.** Forty connections without a token asked a standby whether a made-up node was lost. When a real node then froze, none of its ten players was let in within 5 s, where it usually takes 0.13 s.

**Cause.** A node asked the voters about one suspect only: the one with the most askers on the first session thread that had any. An honest client on a bad link could hide a real suspect in the same way.

**Fix.** A session thread reports each suspect as it comes and goes, and the node asks about all of them. A voter now says so if it knows no such node. Once a majority has, those connections are closed, so a made-up name costs one round of questions.

**Not chosen.** The primary could send every node a list of all nodes, but that is 8 MB a second among a thousand. A node could ask about each suspect for a second or two only, but one connection would then cost about 200 messages.

**Cost.** One new word between nodes, which 0.4.0 passes over. While two voters still run 0.4.0, no name is found unknown, and a node repeats only 64 questions a period, so 64 made-up names can still hide a real one.

**Tests.** `questions_about_other_nodes_hold_up_no_verdict_and_made_up_ones_soon_end` in `engine/parts`, and `a_question_about_a_node_that_the_voters_do_not_know_is_refused` in `engine/sessions`.
