using System;
using System.Collections.Concurrent;
using System.IO;
using System.Linq;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;

namespace Worldkeep.Tests
{
    /// <summary>.NET's own WebSocket, in the place of a browser's. Like that one, it may be used from only one thread.</summary>
    internal sealed class PlatformSocket : IPolledSocket
    {
        private readonly ClientWebSocket socket = new ClientWebSocket { Options = { Proxy = null } };
        private readonly ConcurrentQueue<byte[]> messages = new ConcurrentQueue<byte[]>();
        private readonly Thread owner = Thread.CurrentThread;
        private volatile PolledSocketState state;
        private Task sending = Task.CompletedTask;

        public PlatformSocket(Uri address) => Read(address).ContinueWith(_ => state = PolledSocketState.Closed);

        public PolledSocketState State => Thread.CurrentThread == owner ? state : throw new InvalidOperationException("another thread");

        public bool TryReceive(out ArraySegment<byte> message)
        {
            message = messages.TryDequeue(out byte[] bytes) ? new ArraySegment<byte>(bytes) : default;
            return bytes != null;
        }

        public void Send(ArraySegment<byte> message)
        {
            var copy = new ArraySegment<byte>(message.ToArray());
            AfterSending(() => socket.SendAsync(copy, WebSocketMessageType.Binary, true, default));
        }

        public void Close() => AfterSending(() => Task.Run(socket.Dispose));

        private void AfterSending(Func<Task> next) =>
            sending = sending.ContinueWith(_ => next(), TaskContinuationOptions.ExecuteSynchronously).Unwrap();

        private async Task Read(Uri address)
        {
            await socket.ConnectAsync(address, default);
            state = PolledSocketState.Open;
            for (var (buffer, message) = (new byte[1 << 16], new MemoryStream()); ;)
            {
                var part = await socket.ReceiveAsync(new ArraySegment<byte>(buffer), default);
                if (part.MessageType == WebSocketMessageType.Close) return;
                message.Write(buffer, 0, part.Count);
                if (!part.EndOfMessage) continue;
                messages.Enqueue(message.ToArray());
                message.SetLength(0);
            }
        }
    }
}
