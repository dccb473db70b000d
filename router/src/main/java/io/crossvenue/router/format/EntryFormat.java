package io.crossvenue.router.format;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.ChildFormat;
import io.crossvenue.core.format.EncodingException;
import io.crossvenue.core.format.RequestFormat;
import io.crossvenue.core.format.SessionFormat;
import io.crossvenue.core.format.StoredCodes;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.SessionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;

/** The binary form of a log entry. Frequent commands have a stored code and a form of their own. Any other is {@link Cbor}. */
public final class EntryFormat {
    private static final int OTHER = 0;
    private static final int SUBMIT = 1;
    private static final int ROUTE = 2;
    private static final int REPORT = 3;
    private static final int STOP_ORDER = 4;
    private static final int AMEND = 5;
    private static final int ENACT_AMENDMENT = 6;
    private static final int CANCEL_CHILD = 7;
    private static final int SPARE = 8;
    private static final int MARK_HELD = 9;
    private static final int EVICT = 10;
    private static final int ANNOTATE = 11;
    private static final int MARK_UNANSWERED = 12;
    private static final int SAVE_SESSIONS = 13;
    private static final int DATED_AMEND = 14;

    // The bits of a submit's flags.
    private static final int KEEPS_TIMELINE = 1;
    private static final int TAGGED = 2;
    private static final int DECIDED_AT = 4;
    private static final int VAGUE_DATE = 8;

    private EntryFormat() {}

    public static void write(ByteWriter out, CommandBatch entry) {
        out.number(entry.atMicros()).list(entry.commands(), (to, command) -> command(to, command, entry.atMicros()));
    }

    public static CommandBatch read(ByteReader in) {
        long atMicros = in.number();
        return new CommandBatch(atMicros, in.list(from -> command(from, atMicros)));
    }

    private static void command(ByteWriter out, Command command, long atMicros) {
        if (command instanceof Command.Report report) {
            out.code(REPORT).number(report.order()).text(report.childId());
            out.code(StoredCodes.CHILD_STATE.of(report.state())).size(report.filled());
            out.list(report.executions(), (to, execution) -> ChildFormat.execution(to, execution, atMicros));
            out.number(report.queries()).text(report.reason());
        } else if (command instanceof Command.Route route) {
            ChildFormat.intent(out.code(ROUTE).number(route.order()), route.intent(), atMicros);
        } else if (command instanceof Command.Submit submit) {
            RequestFormat.key(out.code(SUBMIT), submit.key());
            RequestFormat.terms(out, submit.terms());
            checked(out, submit.checked());
            RequestFormat.arrival(out, submit.arrival());
            out.code((submit.keepsTimeline() ? KEEPS_TIMELINE : 0)
                    | (submit.tagged() ? TAGGED : 0)
                    | (submit.decidedAtMicros() == 0 ? 0 : DECIDED_AT)
                    | (submit.vagueDate() == null ? 0 : VAGUE_DATE));
            if (submit.decidedAtMicros() != 0) {
                out.time(submit.decidedAtMicros(), atMicros);
            }
            if (submit.vagueDate() != null) {
                RequestFormat.date(out, submit.vagueDate());
            }
        } else if (command instanceof OrderEdit.StopOrder stop) {
            out.code(STOP_ORDER).number(stop.order()).code(StoredCodes.STOP.of(stop.why()));
            out.text(stop.by()).optionalText(stop.cancelId());
        } else if (command instanceof Command.Amend amend) {
            if (amend.date().equals(ChangeDate.NONE)) {
                out.code(AMEND);
            } else {
                RequestFormat.date(out.code(DATED_AMEND), amend.date());
            }
            RequestFormat.amendment(out.number(amend.order()), amend.amendment());
            checked(out, amend.checked());
            out.text(amend.by());
        } else if (command instanceof OrderEdit.EnactAmendment enact) {
            out.code(ENACT_AMENDMENT).number(enact.order());
        } else if (command instanceof HistoryCommand.CancelChild cancel) {
            out.code(CANCEL_CHILD).number(cancel.order()).text(cancel.childId());
        } else if (command instanceof OrderEdit.RaiseChildCap spare) {
            out.code(SPARE).number(spare.order()).text(spare.note());
        } else if (command instanceof OrderEdit.MarkHeld mark) {
            out.code(MARK_HELD).number(mark.order()).code(StoredCodes.HOLD.of(mark.why()));
        } else if (command instanceof ShardCommand.Evict evict) {
            out.code(EVICT).number(evict.through());
        } else if (command instanceof OrderEdit.Annotate annotate) {
            out.code(ANNOTATE).number(annotate.order()).text(annotate.note());
        } else if (command instanceof OrderEdit.MarkUnanswered mark) {
            out.code(MARK_UNANSWERED).number(mark.order()).flag(mark.unanswered());
        } else if (command instanceof SessionCommand.SaveSessions save) {
            out.code(SAVE_SESSIONS).list(save.sessions(), SessionFormat::write);
        } else {
            out.code(OTHER).block(Cbor.encode(command));
        }
    }

    private static Command command(ByteReader in, long atMicros) {
        return switch (in.code()) {
            case REPORT ->
                new Command.Report(
                        in.number(),
                        in.text(),
                        StoredCodes.CHILD_STATE.read(in),
                        in.size(),
                        in.list(from -> ChildFormat.execution(from, atMicros)),
                        in.intNumber(),
                        in.text());
            case ROUTE -> new Command.Route(in.number(), ChildFormat.intent(in, atMicros));
            case SUBMIT -> submit(in, atMicros);
            case STOP_ORDER ->
                new OrderEdit.StopOrder(in.number(), StoredCodes.STOP.read(in), in.text(), in.optionalText());
            case AMEND -> amend(in, ChangeDate.NONE);
            case DATED_AMEND -> amend(in, RequestFormat.date(in));
            case ENACT_AMENDMENT -> new OrderEdit.EnactAmendment(in.number());
            case CANCEL_CHILD -> new HistoryCommand.CancelChild(in.number(), in.text());
            case SPARE -> new OrderEdit.RaiseChildCap(in.number(), in.text());
            case MARK_HELD -> new OrderEdit.MarkHeld(in.number(), StoredCodes.HOLD.readOptional(in));
            case EVICT -> new ShardCommand.Evict(in.number());
            case ANNOTATE -> new OrderEdit.Annotate(in.number(), in.text());
            case MARK_UNANSWERED -> new OrderEdit.MarkUnanswered(in.number(), in.flag());
            case SAVE_SESSIONS -> new SessionCommand.SaveSessions(in.list(SessionFormat::read));
            case OTHER -> Cbor.decode(in.block(), Command.class);
            default -> throw new EncodingException("a command is unknown");
        };
    }

    private static Command amend(ByteReader in, ChangeDate date) {
        return new Command.Amend(in.number(), RequestFormat.amendment(in), checked(in), in.text(), date);
    }

    private static Command submit(ByteReader in, long atMicros) {
        OrderKey key = RequestFormat.key(in);
        Terms terms = RequestFormat.terms(in);
        Command.Checked checked = checked(in);
        Arrival arrival = RequestFormat.arrival(in);
        int flags = in.code();
        ByteReader.require(
                flags <= (KEEPS_TIMELINE | TAGGED | DECIDED_AT | VAGUE_DATE), "a submit has an unknown flag");
        return new Command.Submit(
                key,
                terms,
                checked,
                arrival,
                (flags & KEEPS_TIMELINE) != 0,
                (flags & TAGGED) != 0,
                (flags & DECIDED_AT) == 0 ? 0 : in.time(atMicros),
                (flags & VAGUE_DATE) == 0 ? null : RequestFormat.date(in));
    }

    private static void checked(ByteWriter out, Command.Checked checked) {
        out.number(checked.through())
                .signedSize(checked.holding().netYes())
                .number(checked.holding().throughVersion());
    }

    private static Command.Checked checked(ByteReader in) {
        return new Command.Checked(in.number(), new Holding(in.signedSize(), in.number()));
    }
}
