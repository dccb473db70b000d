package io.crossvenue.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import java.util.function.Consumer;

/** Keeps what a WebSocket's client sends from taking memory that no budget counts. */
final class FrameReader extends ChannelInboundHandlerAdapter {
    /** A client has only control frames to send, of 125 bytes at most. Any other frame up to this size is ignored. */
    static final int FRAME_BYTES_MAX = 1 << 10;

    private final Consumer<ByteBuf> pinged;
    private final Runnable readEnded;

    private FrameReader(Consumer<ByteBuf> pinged, Runnable readEnded) {
        this.pinged = pinged;
        this.readEnded = readEnded;
    }

    /** Vert.x no longer sees a ping after this. It would queue a pong for each, however full the socket is. */
    static void start(Channel channel, Consumer<ByteBuf> pinged, Runnable readEnded) {
        String decoder = channel.pipeline().context(WebSocketFrameDecoder.class).name();
        channel.pipeline()
                .addBefore(decoder, null, new SmallPieces())
                .addAfter(decoder, null, new FrameReader(pinged, readEnded));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        if (frame instanceof PingWebSocketFrame ping) {
            try {
                pinged.accept(ping.content());
            } finally {
                ping.release();
            }
        } else {
            context.fireChannelRead(frame);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        readEnded.run();
        context.fireChannelReadComplete();
    }

    /** The decoder keeps the whole buffer in which an unfinished frame lies, and one read may fill 64 KiB. */
    private static final class SmallPieces extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object read) {
            if (!(read instanceof ByteBuf bytes)) {
                context.fireChannelRead(read);
                return;
            }
            try {
                while (bytes.isReadable() && context.channel().isOpen()) {
                    context.fireChannelRead(bytes.readBytes(Math.min(FRAME_BYTES_MAX, bytes.readableBytes())));
                }
            } finally {
                bytes.release();
            }
        }
    }
}
