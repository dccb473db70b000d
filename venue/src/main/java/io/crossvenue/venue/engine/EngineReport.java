package io.crossvenue.venue.engine;

import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.ReplyWriter.Terms;

/** A reply, with what its FIX message repeats about the order. */
public record EngineReport(Reply reply, Terms terms) {}
