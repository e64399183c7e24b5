"""Makes the state of "Disks of two histories" in docs/guide/recovery.md."""

import shutil
import time

from world import say, until


def elect(w):
    for _ in range(6):
        until(lambda: w.cli("hand-over")[0] == 0, 15)
        assert w.ready(1, 2, 3)


def swap(w, n, aside, back=None):
    shutil.move(w.data(n), w.dir / f"{aside}{n}")
    if back:
        shutil.move(w.dir / f"{back}{n}", w.data(n))


def last_error(w, n):
    return [line for line in w.log(n, 50).splitlines() if "ERROR" in line][-1]


def bring_true_disk_back(w, true_has_more_elections):
    """Voters 2 and 3 then serve the other history, and voter 1 has the true one."""
    w.found()
    w.commit("enter", "before the copies")
    w.term(1, 2, 3)
    for n in (1, 2, 3):
        shutil.copytree(w.data(n), w.dir / f"old{n}")
    w.start(1, 2, 3)
    assert w.ready(1, 2, 3)
    if true_has_more_elections:
        elect(w)
    w.commit("enter", "true history")
    time.sleep(1)
    w.term(1, 2, 3)
    for n in (1, 2, 3):
        swap(w, n, "true", "old")
    w.start(1, 2, 3)
    assert w.ready(1, 2, 3)
    if not true_has_more_elections:
        elect(w)
    w.commit("enter", "other history")
    w.term(1)
    assert w.ready(2, 3)
    swap(w, 1, "other", "true")
    w.start(1)
    assert until(lambda: w.nodes[1].poll() is not None or "an operator" in (w.status(1).get("waiting_for") or ""), 30)
    say("the true disk is back. Voter 1:", w.status(1).get("waiting_for") or last_error(w, 1))


def expect_true_history(w, may_accept_loss=True):
    for _ in range(4):
        if w.nodes[1].poll() is not None:
            w.start(1)
        if w.ready(1, 2, 3, seconds=5):
            break
        if may_accept_loss:
            say("accept-loss:", w.cli("accept-loss", "--accept-risk"))
    say("expected: the world serves the true history")
    if not w.ready(2, 3, seconds=5):
        w.show("status")
        return "the world stays down. Voter 1: " + last_error(w, 1)
    say("got:", have := w.entries(2))
    if set(have) != {"before the copies", "true history"}:
        return "it serves the history that was given up"
