package io.crossvenue.core.format;

import io.crossvenue.core.session.FixSession;

/** The binary form of a trader's FIX session. It is stored. */
public final class SessionFormat {
    private SessionFormat() {}

    public static void write(ByteWriter out, FixSession session) {
        out.text(session.id().trader()).text(session.id().senderCompId());
        out.number(session.connection()).number(session.serial());
        checkpoint(out, session.origin());
        checkpoint(out, session.confirmed());
        out.optional(session.latest(), SessionFormat::checkpoint);
        out.number(session.nextOut()).number(session.refusedThrough()).flag(session.refusing());
        out.list(session.refused(), ByteWriter::number);
    }

    public static FixSession read(ByteReader in) {
        return new FixSession(
                new FixSession.Id(in.text(), in.text()),
                in.number(),
                in.number(),
                checkpoint(in),
                checkpoint(in),
                in.optional(SessionFormat::checkpoint),
                in.number(),
                in.number(),
                in.flag(),
                in.list(ByteReader::number));
    }

    private static void checkpoint(ByteWriter out, FixSession.Checkpoint checkpoint) {
        out.number(checkpoint.nextIn()).number(checkpoint.nextOut()).list(checkpoint.cursor(), ByteWriter::number);
    }

    private static FixSession.Checkpoint checkpoint(ByteReader in) {
        return new FixSession.Checkpoint(in.number(), in.number(), in.list(ByteReader::number));
    }
}
