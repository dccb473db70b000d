package io.crossvenue.core.format;

import io.crossvenue.core.session.FixSession;

/** The binary form of a trader's FIX session. It is stored. */
public final class SessionFormat {
    // The bits of a session's flags.
    private static final int REFUSING = 1;
    private static final int PAST_UNKNOWN = 2;
    private static final int NUMBERING = 4;

    private SessionFormat() {}

    public static void write(ByteWriter out, FixSession session) {
        out.text(session.id().trader()).text(session.id().senderCompId());
        out.number(session.connection()).number(session.serial());
        checkpoint(out, session.origin());
        checkpoint(out, session.confirmed());
        out.optional(session.latest(), SessionFormat::checkpoint);
        out.number(session.nextOut()).number(session.refusedThrough());
        out.code((session.refusing() ? REFUSING : 0)
                | (session.pastUnknown() ? PAST_UNKNOWN : 0)
                | (session.numbering() == 0 ? 0 : NUMBERING));
        out.list(session.refused(), ByteWriter::number);
        if (session.numbering() != 0) {
            out.signed(session.numbering());
        }
    }

    public static FixSession read(ByteReader in) {
        FixSession.Id id = new FixSession.Id(in.text(), in.text());
        long connection = in.number();
        long serial = in.number();
        FixSession.Checkpoint origin = checkpoint(in);
        FixSession.Checkpoint confirmed = checkpoint(in);
        FixSession.Checkpoint latest = in.optional(SessionFormat::checkpoint);
        long nextOut = in.number();
        long refusedThrough = in.number();
        int flags = in.code();
        ByteReader.require(flags <= (REFUSING | PAST_UNKNOWN | NUMBERING), "a session has an unknown flag");
        return new FixSession(
                id,
                connection,
                serial,
                origin,
                confirmed,
                latest,
                nextOut,
                refusedThrough,
                (flags & REFUSING) != 0,
                in.list(ByteReader::number),
                (flags & PAST_UNKNOWN) != 0,
                (flags & NUMBERING) == 0 ? 0 : in.signed());
    }

    private static void checkpoint(ByteWriter out, FixSession.Checkpoint checkpoint) {
        out.number(checkpoint.nextIn()).number(checkpoint.nextOut()).list(checkpoint.cursor(), ByteWriter::number);
    }

    private static FixSession.Checkpoint checkpoint(ByteReader in) {
        return new FixSession.Checkpoint(in.number(), in.number(), in.list(ByteReader::number));
    }
}
