"""A call that fails has either done nothing, or may have done what it asked."""


class CrossvenueError(Exception):
    """`code` is one of the API's error codes, and `status` is 0 if no router answered."""

    def __init__(self, status: int, code: str, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.status = status
        self.code = code
        self.detail = detail


class Refused(CrossvenueError):
    """No attempt of the call took effect."""


class OutcomeUnknown(CrossvenueError):
    """An attempt may have taken effect. For a submit, `Client.cancel_by_id` with `client_order_id` settles it."""

    client_order_id: str | None = None


class StreamGap(Exception):
    """The stream lacks orders that are lost or no longer kept. Iterate it again to go on without them."""

    def __init__(self, shard: int) -> None:
        super().__init__(f"orders of shard {shard} have been lost, or are no longer kept")
        self.shard = shard
