package io.crossvenue.venuefix.feed;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.venuefix.feed.sbe.BatchDecoder;
import io.crossvenue.venuefix.feed.sbe.BatchDecoder.EntriesDecoder;
import io.crossvenue.venuefix.feed.sbe.BatchDecoder.TermsDecoder;
import io.crossvenue.venuefix.feed.sbe.EntryKind;
import io.crossvenue.venuefix.feed.sbe.MessageHeaderDecoder;
import io.crossvenue.venuefix.feed.sbe.MessageHeaderEncoder;
import io.crossvenue.venuefix.feed.sbe.Part;
import io.crossvenue.venuefix.feed.sbe.SubscribeEncoder;
import io.crossvenue.venuefix.orders.Quantities;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Connects to a venue's feed and decodes it, without allocating. The listener hears only keys that it subscribed. */
public final class FeedClient extends FeedStream {
    private static final long BACKLOG_BYTES_MAX = 64 << 20;
    private static final int PRICE_MAX = 9999;
    private static final int SYMBOL_BYTES_MAX = 254;

    private final Listener listener;
    private final BatchDecoder batch = new BatchDecoder();
    private final BitSet keys = new BitSet();
    private final Map<Integer, String> unsent = new TreeMap<>();
    private long nextSequence = 1;
    private boolean halted;

    private FeedClient(Listener listener) {
        super(BatchDecoder.TEMPLATE_ID, BatchDecoder.haltedEncodingOffset()); // The block of version 0 ends there.

        this.listener = listener;
    }

    public static FeedClient connect(Network network, Loop loop, Address address, Listener listener) {
        FeedClient client = new FeedClient(listener);
        network.connect(loop, address, client);
        return client;
    }

    /** Asks for a snapshot of each symbol and then its changes. The feed calls each by the key given here, from 0 up. */
    public void subscribe(Map<Integer, String> symbolsByKey) {
        unsent.putAll(symbolsByKey);
        if (isOpen()) {
            sendSubscriptions();
        }
    }

    public void close() {
        close("closed by this end");
    }

    @Override
    protected void connected() {
        sendSubscriptions();
        listener.opened();
    }

    @Override
    protected void ended(String why) {
        listener.closed(why);
    }

    @Override
    void message(DirectBuffer message, MessageHeaderDecoder header) {
        batch.wrapAndApplyHeader(message, 0, header);
        require(
                header.version() == 0 || header.blockLength() >= BatchDecoder.BLOCK_LENGTH,
                "a block that is too short");
        if (batch.sequence() != nextSequence) {
            close("a gap in the feed: expected message " + nextSequence + ", not " + batch.sequence());
            return;
        }
        nextSequence++;
        int room = message.capacity() - batch.limit() - EntriesDecoder.sbeHeaderSize();
        require(room >= 0, "a batch without entries");
        EntriesDecoder entries = batch.entries();
        require(
                entries.actingBlockLength() >= EntriesDecoder.sbeBlockLength()
                        && (long) entries.count() * entries.actingBlockLength() <= room,
                "entries that do not fit their batch");
        while (entries.hasNext() && isOpen()) {
            entry(entries.next());
        }
        if (header.version() > 0 && isOpen()) {
            stateAndTerms(message);
        }
        if (batch.partRaw() == Part.LAST.value() && isOpen()) {
            listener.caughtUp(batch.venueMicros());
        }
    }

    private void stateAndTerms(DirectBuffer message) {
        if (halted != (batch.halted() == 1)) {
            halted = !halted;
            listener.halted(halted);
        }
        int room = message.capacity() - batch.limit() - TermsDecoder.sbeHeaderSize();
        require(room >= 0, "a batch without terms");
        TermsDecoder terms = batch.terms();
        require(
                terms.actingBlockLength() >= TermsDecoder.sbeBlockLength()
                        && (long) terms.count() * terms.actingBlockLength() <= room,
                "terms that do not fit their batch");
        while (terms.hasNext() && isOpen()) {
            listener.terms(subscribed(terms.next().key()), TermsCodec.read(terms));
        }
    }

    private void entry(EntriesDecoder entry) {
        int key = subscribed(entry.key());
        require(entry.kindRaw() <= EntryKind.RESOLVED.value(), "an unknown kind of entry");
        EntryKind kind = entry.kind();
        switch (kind) {
            case OPEN -> listener.reset(key, Trading.OPEN);
            case CLOSED -> listener.reset(key, Trading.CLOSED);
            case UNLISTED -> listener.reset(key, Trading.UNLISTED);
            case RESOLVED -> {
                require(entry.price() <= PRICE_MAX + 1, "an impossible payout");
                listener.resolved(key, entry.price());
            }
            case FRACTIONAL_BID, FRACTIONAL_ASK -> level(key, kind == EntryKind.FRACTIONAL_BID, entry, 1);
            default -> level(key, kind == EntryKind.BID, entry, Quantities.ONE);
        }
    }

    private void level(int key, boolean bid, EntriesDecoder entry, long unit) {
        long size = entry.size();
        require(entry.price() > 0 && entry.price() <= PRICE_MAX && size >= 0, "an impossible level");
        listener.level(key, bid, entry.price(), unit * Math.min(size, Quantities.MAX / unit));
    }

    private int subscribed(int key) {
        require(key >= 0 && keys.get(key), "a key that was not subscribed");
        return key;
    }

    private void sendSubscriptions() {
        ByteBuffer frame = ByteBuffer.allocate(2 * SYMBOL_BYTES_MAX);
        UnsafeBuffer buffer = new UnsafeBuffer(frame);
        SubscribeEncoder subscribe = new SubscribeEncoder();
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        unsent.forEach((key, symbol) -> {
            keys.set(key);
            // No venue lists a symbol this long, so the cut one is answered as unlisted.
            byte[] bytes = symbol.getBytes(StandardCharsets.UTF_8);
            subscribe
                    .wrapAndApplyHeader(buffer, LENGTH_BYTES, header)
                    .key(key)
                    .putSymbol(bytes, 0, Math.min(bytes.length, SYMBOL_BYTES_MAX));
            buffer.putInt(0, subscribe.limit() - LENGTH_BYTES, SubscribeEncoder.BYTE_ORDER);
            write(frame.clear().limit(subscribe.limit()), BACKLOG_BYTES_MAX);
        });
        unsent.clear();
    }

    /** What the desk hears, on its loop. Prices are in ten-thousandths of a dollar, and sizes in hundredths of a contract. */
    public interface Listener {
        void opened();

        /** The symbol's book is now empty, and any levels follow in the same batch. Also announces a close. */
        void reset(int key, Trading trading);

        /** A level's new total size; 0 removes it. */
        void level(int key, boolean bid, int price, long size);

        /** What the closed symbol's YES pays. It comes again with each snapshot, and if the venue corrects it. */
        void resolved(int key, int payout);

        /** A symbol's terms, with its snapshot and whenever they change. A feed of version 0 sends none. */
        void terms(int key, ListedTerms terms);

        /** The venue has stopped taking orders, or started again. A new connection begins as not halted. */
        void halted(boolean halted);

        /**
         * Ends a batch: every change up to this time on the venue's clock has been delivered, and none after it. An idle
         * feed sends an empty batch every 100 ms.
         */
        void caughtUp(long venueMicros);

        /** Called once: a failed connect, a gap in the sequence, garbage, or either end's close. */
        void closed(String why);
    }
}
