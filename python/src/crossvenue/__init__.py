"""An asyncio client for Crossvenue, which repeats calls safely and moves between routers by itself."""

from .client import Client
from .errors import CrossvenueError, OutcomeUnknown, Refused, StreamGap
from .models import Book, Level, Order, Position, Settlement, Trade
from .standing import StandingOrder
from .streams import OrderStream

__all__ = [
    "Book",
    "Client",
    "CrossvenueError",
    "Level",
    "Order",
    "OrderStream",
    "OutcomeUnknown",
    "Position",
    "Refused",
    "Settlement",
    "StandingOrder",
    "StreamGap",
    "Trade",
]
