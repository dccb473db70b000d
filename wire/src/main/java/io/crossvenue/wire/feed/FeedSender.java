package io.crossvenue.wire.feed;

import io.crossvenue.wire.feed.FeedSession.Trading;
import io.crossvenue.wire.feed.sbe.BatchEncoder;
import io.crossvenue.wire.feed.sbe.BatchEncoder.EntriesEncoder;
import io.crossvenue.wire.feed.sbe.EntryKind;
import io.crossvenue.wire.feed.sbe.MessageHeaderDecoder;
import io.crossvenue.wire.feed.sbe.MessageHeaderEncoder;
import io.crossvenue.wire.feed.sbe.Part;
import io.crossvenue.wire.feed.sbe.SubscribeDecoder;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The venue's end of one feed connection. A subscriber that falls too far behind is dropped. */
public abstract class FeedSender extends FeedStream {
    private static final int ENTRIES_MAX = 1024;
    private static final int SYMBOLS_MAX = 1 << 20;
    private static final long BACKLOG_BYTES = 4 << 20;
    /** Room for snapshots, on top of that. */
    private static final long BACKLOG_BYTES_PER_SYMBOL = 1024;

    private final ByteBuffer frame = ByteBuffer.allocate(64 + ENTRIES_MAX * EntriesEncoder.sbeBlockLength());
    private final UnsafeBuffer buffer = new UnsafeBuffer(frame);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final BatchEncoder batch = new BatchEncoder();
    private final SubscribeDecoder subscribe = new SubscribeDecoder();
    private EntriesEncoder entries = begin();
    private int count;
    private int symbols;
    private long sequence;
    private boolean muted;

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

    public final void level(int key, boolean bid, int price, long size) {
        add(key, bid ? EntryKind.BID : EntryKind.ASK, price, size);
    }

    /** Whether anything was added since the last batch ended. */
    public final boolean hasEntries() {
        return count > 0;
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
            batch.sequence(++sequence).venueMicros(venueMicros).part(part);
            buffer.putInt(0, batch.limit() - LENGTH_BYTES, BatchEncoder.BYTE_ORDER);
            write(frame.clear().limit(batch.limit()), BACKLOG_BYTES + symbols * BACKLOG_BYTES_PER_SYMBOL);
        } else if (count > 0) {
            sequence++;
        }
        entries = begin();
        count = 0;
    }

    private EntriesEncoder begin() {
        return batch.wrapAndApplyHeader(buffer, LENGTH_BYTES, header).entriesCount(ENTRIES_MAX);
    }
}
