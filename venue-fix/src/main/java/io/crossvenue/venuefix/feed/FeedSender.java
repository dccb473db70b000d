package io.crossvenue.venuefix.feed;

import io.crossvenue.venuefix.feed.sbe.BatchEncoder;
import io.crossvenue.venuefix.feed.sbe.BatchEncoder.EntriesEncoder;
import io.crossvenue.venuefix.feed.sbe.BatchEncoder.TermsEncoder;
import io.crossvenue.venuefix.feed.sbe.EntryKind;
import io.crossvenue.venuefix.feed.sbe.MessageHeaderDecoder;
import io.crossvenue.venuefix.feed.sbe.MessageHeaderEncoder;
import io.crossvenue.venuefix.feed.sbe.Part;
import io.crossvenue.venuefix.feed.sbe.SubscribeDecoder;
import io.crossvenue.venuefix.orders.Quantities;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The venue's end of one feed connection. A subscriber that falls too far behind is dropped. */
public abstract class FeedSender extends FeedStream {
    private static final int ENTRIES_MAX = 1024;
    private static final int TERMS_MAX = 128;
    private static final int SYMBOLS_MAX = 1 << 20;
    private static final long BACKLOG_BYTES = 4 << 20;
    /** Room for snapshots, on top of that. */
    private static final long BACKLOG_BYTES_PER_SYMBOL = 1024;

    private final ByteBuffer frame = ByteBuffer.allocate(
            64 + ENTRIES_MAX * EntriesEncoder.sbeBlockLength() + TERMS_MAX * TermsEncoder.sbeBlockLength());
    private final Map<Integer, ListedTerms> terms = new LinkedHashMap<>();
    private final UnsafeBuffer buffer = new UnsafeBuffer(frame);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final BatchEncoder batch = new BatchEncoder();
    private final SubscribeDecoder subscribe = new SubscribeDecoder();
    private EntriesEncoder entries = begin();
    private int count;
    private int symbols;
    private long sequence;
    private boolean muted;
    private boolean halted;

    protected FeedSender() {
        super(SubscribeDecoder.TEMPLATE_ID, SubscribeDecoder.BLOCK_LENGTH);
    }

    protected abstract void subscribed(int key, String symbol);

    public final void reset(int key, Trading trading) {
        EntryKind kind = switch (trading) {
            case OPEN -> EntryKind.OPEN;
            case CLOSED -> EntryKind.CLOSED;
            case UNLISTED -> EntryKind.UNLISTED;
        };
        add(key, kind, 0, 0);
    }

    /** The size is in hundredths of a contract. */
    public final void level(int key, boolean bid, int price, long size) {
        if (size % Quantities.ONE == 0) {
            add(key, bid ? EntryKind.BID : EntryKind.ASK, price, size / Quantities.ONE);
        } else {
            add(key, bid ? EntryKind.FRACTIONAL_BID : EntryKind.FRACTIONAL_ASK, price, size);
        }
    }

    /** What YES pays, in ten-thousandths of a dollar. */
    public final void resolved(int key, int payout) {
        add(key, EntryKind.RESOLVED, payout, 0);
    }

    public final void terms(int key, ListedTerms listed) {
        if (terms.size() == TERMS_MAX) {
            send(Part.MORE, 0);
        }
        terms.put(key, listed);
    }

    /** Each batch from now on says so. */
    public final void halted(boolean now) {
        halted = now;
    }

    /** Whether anything was added since the last batch ended. */
    public final boolean hasEntries() {
        return count > 0 || !terms.isEmpty();
    }

    /** Sends what was added, as all the changes up to this time. */
    public final void endBatch(long venueMicros) {
        send(Part.LAST, venueMicros);
    }

    /** While muted nothing is sent. Entries are lost, and the subscriber will find a gap where they were. */
    public final void mute(boolean now) {
        muted = now;
    }

    @Override
    final void message(DirectBuffer message, MessageHeaderDecoder messageHeader) {
        subscribe.wrapAndApplyHeader(message, 0, messageHeader);
        require(
                subscribe.limit() + SubscribeDecoder.symbolHeaderLength() + subscribe.symbolLength()
                        <= message.capacity(),
                "a symbol that does not fit its message");
        require(++symbols <= SYMBOLS_MAX, "too many subscriptions");
        subscribed(subscribe.key(), subscribe.symbol());
    }

    private void add(int key, EntryKind kind, int price, long size) {
        if (count == ENTRIES_MAX) {
            send(Part.MORE, 0);
        }
        entries.next().key(key).kind(kind).price(price).size(size);
        count++;
    }

    private void send(Part part, long venueMicros) {
        if (!muted) {
            entries.resetCountToIndex();
            batch.sequence(++sequence).venueMicros(venueMicros).part(part).halted((short) (halted ? 1 : 0));
            TermsEncoder group = batch.termsCount(terms.size());
            terms.forEach((key, listed) -> TermsCodec.write(group.next().key(key), listed));
            buffer.putInt(0, batch.limit() - LENGTH_BYTES, BatchEncoder.BYTE_ORDER);
            write(frame.clear().limit(batch.limit()), BACKLOG_BYTES + symbols * BACKLOG_BYTES_PER_SYMBOL);
        } else if (hasEntries()) {
            sequence++;
        }
        entries = begin();
        count = 0;
        terms.clear();
    }

    private EntriesEncoder begin() {
        return batch.wrapAndApplyHeader(buffer, LENGTH_BYTES, header).entriesCount(ENTRIES_MAX);
    }
}
