package io.crossvenue.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Takes a connection away from Vert.x if it begins with two probes. One probe proves nothing, since clients open their
 * connections for orders with one. It sits just before the decoder, and goes away at the first bytes that are no probe.
 */
final class ProbeSpotter extends ChannelInboundHandlerAdapter {
    private static final int PROBE_BYTES_MAX = 512;

    /** One whole request, with no header on which Vert.x or the routes would act. */
    private static final Pattern PROBE = Pattern.compile(
            "GET /v1/ready HTTP/1\\.1\\r\\n"
                    + "(?i:((host|user-agent|accept|accept-encoding): [ -~]*|connection: keep-alive|content-length: 0)\\r\\n)+\\r\\n");

    private final BooleanSupplier letGo;
    private final Runnable taken;
    private boolean probed;

    /**
     * @param letGo ends the API thread's care of the connection, or returns false if that still owes an answer
     * @param taken runs once the pipeline is empty above TLS, and must answer the second probe
     */
    ProbeSpotter(BooleanSupplier letGo, Runnable taken) {
        this.letGo = letGo;
        this.taken = taken;
    }

    static boolean isProbe(ByteBuf bytes) {
        return bytes.readableBytes() <= PROBE_BYTES_MAX
                && PROBE.matcher(bytes.toString(StandardCharsets.ISO_8859_1)).matches();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        ByteBuf bytes = (ByteBuf) read;
        ChannelPipeline pipeline = context.pipeline();
        if (!isProbe(bytes)) {
            pipeline.remove(this);
        } else if (probed && letGo.getAsBoolean()) {
            bytes.release();
            while (!context.isRemoved()) {
                pipeline.removeLast();
            }
            taken.run();
            return;
        }
        probed = true;
        context.fireChannelRead(bytes);
    }
}
