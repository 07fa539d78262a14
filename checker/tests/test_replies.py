"""A drop that stays with its source needs a release that can have caused it."""

from checker.checks.replies import Reply, Request, can_explain

RELEASE_THEN_MOVE = [Request("release", 1), Request("move", 2)]
REFUSED_THEN_KEPT = [Reply("refusal", 5), Reply("release", 6)]


def test_a_refused_release_excuses_no_move_whose_units_stay() -> None:
    assert not can_explain(RELEASE_THEN_MOVE, REFUSED_THEN_KEPT, 0)
    assert can_explain(RELEASE_THEN_MOVE, [Reply("refusal", 5), Reply("move", 6)], 0)


def test_a_refusal_may_be_the_moves_if_that_can_have_come_first() -> None:
    for block in (1, 2, None):
        assert can_explain([Request("release", 2), Request("move", block)], REFUSED_THEN_KEPT, 0)


def test_each_cause_at_the_venue_excuses_one_drop() -> None:
    assert can_explain(RELEASE_THEN_MOVE, REFUSED_THEN_KEPT, 1)
    assert not can_explain(RELEASE_THEN_MOVE, [*REFUSED_THEN_KEPT, Reply("release", 7)], 1)


def test_a_later_release_excuses_nothing() -> None:
    assert not can_explain([Request("move", 1), Request("release", 6)], [Reply("release", 6)], 0)


def test_a_late_request_is_refused_out_of_turn_and_has_no_drop_as_well() -> None:
    replies = [Reply("refusal", 5, may_overtake=True), Reply("release", 6)]
    assert can_explain(RELEASE_THEN_MOVE, replies, 0)
    assert not can_explain([Request("release", 1)], replies, 0)
