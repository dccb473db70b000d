# Firm claims

## The problem
An order used to wait for the outcome of every earlier order's child that was aimed at cheaper size. In a crowd each order then waited for the one before it, so the crowd was served one round trip after another.
The wait won something only if the earlier order gave its size up, and a rejected child is nearly always sent again.

## The design
A claim is firm, and later orders go on down the book at once. It is in doubt only while the feed may already show its trade, or for an order whose own child it may have overtaken.
