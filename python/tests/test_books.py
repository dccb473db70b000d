from crossvenue import Book


def test_a_peg_passes_over_the_desks_own_size_and_prices_that_cannot_be_traded() -> None:
    levels = [
        {"venue": venue, "price": "0.5", "netPrice": "0.5", "size": 10, "own": own, "limitToTake": limit}
        for venue, own, limit in [("own", 10, "0.5"), ("halted", 0, None), ("open", 9, "0.5")]
    ]
    book = Book.read({"contract": "C0", "bids": levels, "asks": levels})
    assert [level and level.venue for level in (book.outside_bid, book.outside_ask)] == ["open", "open"]
