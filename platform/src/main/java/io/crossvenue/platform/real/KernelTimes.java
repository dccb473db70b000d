package io.crossvenue.platform.real;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Linux notes when a socket last got data, even while its process is paused or has yet to accept it. */
public final class KernelTimes {
    private KernelTimes() {}

    /** Empty if the channel is closed, or does not use epoll. */
    public static OptionalLong quietForNs(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket && socket.isOpen()
                    ? OptionalLong.of(
                            TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv()))
                    : OptionalLong.empty();
        } catch (ChannelException closed) {
            return OptionalLong.empty();
        }
    }
}
