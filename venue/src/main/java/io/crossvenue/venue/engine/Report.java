package io.crossvenue.venue.engine;

import io.crossvenue.wire.orders.Reply;
import io.crossvenue.wire.orders.ReplyWriter.Terms;

/** A reply, with what its FIX message repeats about the order. */
public record Report(Reply reply, Terms terms) {}
