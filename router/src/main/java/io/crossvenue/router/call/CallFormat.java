package io.crossvenue.router.call;

import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.EncodingException;
import io.crossvenue.core.format.RequestFormat;
import io.crossvenue.core.format.SessionFormat;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;

/** The binary form of the calls that come with every order or read. */
final class CallFormat {
    private static final int SUBMIT = 1;
    private static final int CANCEL = 2;
    private static final int AMEND = 3;
    private static final int READ_INDEX = 4;
    private static final int SHOW_DESK = 5;
    private static final int ABANDON = 6;
    private static final int SAVE_SESSIONS = 7;
    private static final int TURNED_AWAY = 8;

    private CallFormat() {}

    /** Returns false if the call has no binary form. */
    static boolean write(ByteWriter out, CallEnvelope envelope) {
        desk(out.number(envelope.id()).text(envelope.by()), envelope.desk());
        Call call = envelope.call();
        if (call instanceof Call.Submit submit) {
            RequestFormat.key(out.code(SUBMIT), submit.key());
            RequestFormat.terms(out, submit.terms());
        } else if (call instanceof Call.Cancel cancel) {
            ref(out.code(CANCEL).text(cancel.owner()), cancel.order());
            out.optionalText(cancel.cancelId());
        } else if (call instanceof Call.Amend amend) {
            ref(out.code(AMEND).text(amend.owner()), amend.order());
            RequestFormat.amendment(out, amend.amendment());
        } else if (call instanceof Call.ReadIndex) {
            out.code(READ_INDEX);
        } else if (call instanceof Call.ShowDesk) {
            out.code(SHOW_DESK);
        } else if (call instanceof Call.Abandon) {
            out.code(ABANDON);
        } else if (call instanceof Call.SaveSessions save) {
            out.code(SAVE_SESSIONS).list(save.sessions(), SessionFormat::write);
        } else if (call instanceof Call.TurnedAway away) {
            out.code(TURNED_AWAY).list(away.keys(), RequestFormat::key).flag(away.waiting());
        } else {
            return false;
        }
        out.optional(envelope.timing().equals(Timing.NONE) ? null : envelope.timing(), CallFormat::timing);
        out.list(envelope.stopTokens(), ByteWriter::number);
        return true;
    }

    static CallEnvelope read(ByteReader in) {
        return new CallEnvelope(
                in.number(),
                in.text(),
                desk(in),
                call(in),
                in.flag() ? timing(in) : Timing.NONE,
                in.list(ByteReader::number));
    }

    static void desk(ByteWriter out, DeskVersion desk) {
        out.number(desk.revision()).number(desk.hash());
    }

    static DeskVersion desk(ByteReader in) {
        return new DeskVersion(in.intNumber(), in.number());
    }

    private static Call call(ByteReader in) {
        return switch (in.code()) {
            case SUBMIT -> new Call.Submit(RequestFormat.key(in), RequestFormat.terms(in));
            case CANCEL -> new Call.Cancel(in.text(), ref(in), in.optionalText());
            case AMEND -> new Call.Amend(in.text(), ref(in), RequestFormat.amendment(in));
            case READ_INDEX -> new Call.ReadIndex();
            case SHOW_DESK -> new Call.ShowDesk();
            case SAVE_SESSIONS -> new Call.SaveSessions(in.list(SessionFormat::read));
            case TURNED_AWAY -> new Call.TurnedAway(in.list(RequestFormat::key), in.flag());
            case ABANDON -> new Call.Abandon();
            default -> throw new EncodingException("a call is unknown");
        };
    }

    private static void timing(ByteWriter out, Timing timing) {
        RequestFormat.date(out, timing.date());
        out.number(timing.lapsesMicros())
                .flag(timing.fixed())
                .number(timing.seenRevision())
                .optional(timing.epoch(), CallFormat::epoch)
                .flag(timing.mayRepeat())
                .list(timing.laterAmendIds(), ByteWriter::text)
                .number(timing.firstSentMicros());
    }

    private static Timing timing(ByteReader in) {
        return new Timing(
                RequestFormat.date(in),
                in.number(),
                in.flag(),
                in.intNumber(),
                in.optional(CallFormat::epoch),
                in.flag(),
                in.list(ByteReader::text),
                in.number());
    }

    private static void epoch(ByteWriter out, SessionEpoch epoch) {
        out.text(epoch.session().trader()).text(epoch.session().senderCompId());
        out.number(epoch.logon()).number(epoch.raises());
    }

    private static SessionEpoch epoch(ByteReader in) {
        return new SessionEpoch(new FixSession.Id(in.text(), in.text()), in.number(), in.number());
    }

    private static void ref(ByteWriter out, OrderRef ref) {
        if (ref instanceof OrderRef.ByKey byKey) {
            RequestFormat.key(out.flag(true), byKey.key());
        } else {
            out.flag(false).text(((OrderRef.ById) ref).orderId());
        }
    }

    private static OrderRef ref(ByteReader in) {
        return in.flag() ? new OrderRef.ByKey(RequestFormat.key(in)) : new OrderRef.ById(in.text());
    }
}
