"""Checks what a program passes in, before anything is sent. Whether a figure is allowed is for the routers to say."""

import re
from collections.abc import Sequence
from decimal import Decimal, InvalidOperation


def number(name: str, value: object) -> Decimal:
    """A float counts as it prints, so 0.1 is exactly a tenth."""
    try:
        if (exact := Decimal(str(value))).is_finite():
            return exact
    except InvalidOperation:
        pass
    raise ValueError(f"{name} must be a number, not {value!r}")


def price(name: str, value: object) -> str:
    return f"{number(name, value):f}"


def seconds(name: str, value: object) -> float:
    if (exact := number(name, value)) < 0:
        raise ValueError(f"{name} cannot be negative")
    return float(exact)


def names(name: str, values: Sequence[str]) -> list[str]:
    if isinstance(values, str) or not values:
        raise ValueError(f"{name} must be a list that is not empty")
    return list(dict.fromkeys(values))


def query(parameters: dict[str, str]) -> dict[str, str]:
    """A filter that is left out selects more, so None must not pass for that."""
    for name, value in parameters.items():
        if value is None:
            raise ValueError(f"{name} cannot be None; give it a value, or leave it out")
    return parameters


def urls(values: Sequence[str]) -> list[str]:
    for url in names("urls", values):
        if not re.fullmatch(r"\s*https?://[^/\s]\S*\s*", url, re.IGNORECASE):
            raise ValueError(f"urls must be routers' addresses, such as https://host:8100, not {url!r}")
    return list(dict.fromkeys(url.strip().rstrip("/") for url in values))


def key(value: object) -> str:
    """One that was read from a file may have a line end. The error must not show a key."""
    if not isinstance(value, str) or not re.fullmatch("[!-~]+", value.strip()):
        raise ValueError("the key must be one word of printable ASCII")
    return value.strip()
