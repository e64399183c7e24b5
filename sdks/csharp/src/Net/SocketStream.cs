using System;
using System.IO;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;

namespace Worldkeep
{
    /// <summary>A TCP socket as the stream below TLS. It reports every byte, long before a record of 16 KiB is whole.</summary>
    /// <remarks>
    /// Mono's `SslStream` gives each blocking call to the shared pool of threads, where it waits behind the game's tasks. It
    /// passes asynchronous calls straight down. So the link makes only those, and here they block the link's own thread.
    /// </remarks>
    internal sealed class SocketStream : Stream
    {
        private readonly NetworkStream network;
        private readonly Action heard;

        public SocketStream(Socket socket, Action heard) => (network, this.heard) = (new NetworkStream(socket), heard);

        public override bool CanRead => true;

        public override bool CanWrite => true;

        public override bool CanSeek => false;

        public override long Length => throw new NotSupportedException();

        public override long Position { get => throw new NotSupportedException(); set => throw new NotSupportedException(); }

        public override int Read(byte[] buffer, int start, int count) => Noted(network.Read(buffer, start, count));

        public override void Write(byte[] buffer, int start, int count) => network.Write(buffer, start, count);

        public override void Flush() { }

        public override Task<int> ReadAsync(byte[] buffer, int start, int count, CancellationToken _) =>
            Task.FromResult(Read(buffer, start, count));

        public override Task WriteAsync(byte[] buffer, int start, int count, CancellationToken _)
        {
            Write(buffer, start, count);
            return Task.CompletedTask;
        }

        public override Task FlushAsync(CancellationToken _) => Task.CompletedTask;

        // `Stream`'s own versions of these four would keep a write waiting until a read has ended.
        public override IAsyncResult BeginRead(byte[] buffer, int start, int count, AsyncCallback done, object state) =>
            network.BeginRead(buffer, start, count, done, state);

        public override int EndRead(IAsyncResult reading) => Noted(network.EndRead(reading));

        public override IAsyncResult BeginWrite(byte[] buffer, int start, int count, AsyncCallback done, object state) =>
            network.BeginWrite(buffer, start, count, done, state);

        public override void EndWrite(IAsyncResult writing) => network.EndWrite(writing);

        public override long Seek(long offset, SeekOrigin origin) => throw new NotSupportedException();

        public override void SetLength(long length) => throw new NotSupportedException();

        private int Noted(int count)
        {
            if (count > 0) heard();
            return count;
        }
    }

    /// <summary>The way to block on any stream that has a <see cref="SocketStream"/> below it.</summary>
    internal static class OnThisThread
    {
        public static int ReadHere(this Stream stream, byte[] buffer) =>
            stream.ReadAsync(buffer, 0, buffer.Length).GetAwaiter().GetResult();

        public static void WriteHere(this Stream stream, byte[] buffer, int count) =>
            stream.WriteAsync(buffer, 0, count).GetAwaiter().GetResult();
    }
}
