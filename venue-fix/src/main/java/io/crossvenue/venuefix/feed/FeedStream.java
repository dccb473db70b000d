package io.crossvenue.venuefix.feed;

import io.crossvenue.fix.FramedHandler;
import io.crossvenue.fix.MalformedException;
import io.crossvenue.venuefix.feed.sbe.MessageHeaderDecoder;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What both ends of the feed share: SBE messages, each after its length. */
abstract class FeedStream extends FramedHandler {
    static final int FRAME_BYTES_MAX = 65_536;
    static final int LENGTH_BYTES = Integer.BYTES;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer message = new UnsafeBuffer();
    private final int templateId;
    private final int blockLength;

    /** Each end takes one kind of message. */
    FeedStream(int templateId, int blockLength) {
        super(FRAME_BYTES_MAX);
        this.templateId = templateId;
        this.blockLength = blockLength;
    }

    /** The buffer holds exactly one message, whose fixed block is known to be there. */
    abstract void message(DirectBuffer message, MessageHeaderDecoder header);

    @Override
    protected final int frameBytes(ByteBuffer unread) {
        if (unread.remaining() < LENGTH_BYTES) {
            return 0;
        }
        int length = unread.getInt(unread.position());
        require(length >= MessageHeaderDecoder.ENCODED_LENGTH && length < FRAME_BYTES_MAX, "an impossible length");
        return LENGTH_BYTES + length;
    }

    @Override
    protected final void frame(ByteBuffer frame) {
        message.wrap(frame, frame.position() + LENGTH_BYTES, frame.remaining() - LENGTH_BYTES);
        header.wrap(message, 0);
        require(
                header.schemaId() == MessageHeaderDecoder.SCHEMA_ID && header.templateId() == templateId,
                "an unknown schema or template");
        // A later version may lengthen the block. Each message has at least one byte after it.
        require(
                header.blockLength() >= blockLength
                        && header.encodedLength() + header.blockLength() < message.capacity(),
                "a block that does not fit its message");
        message(message, header);
    }

    static void require(boolean holds, String problem) {
        if (!holds) {
            throw new MalformedException(problem);
        }
    }
}
