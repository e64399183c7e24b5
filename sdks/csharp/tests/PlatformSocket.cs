using System;
using System.Collections.Concurrent;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Net.WebSockets;
using System.Text;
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

        /// <summary>
        /// A browser's socket is ready at once. This one first loads .NET's HTTP stack, which on a busy machine can take longer than
        /// a client waits for its node. So that is done beforehand, with a listener that refuses it.
        /// </summary>
        public static void Load()
        {
            var listener = new TcpListener(IPAddress.Loopback, 0);
            listener.Start();
            var first = new PlatformSocket(new Uri($"ws://{listener.LocalEndpoint}"));
            using var peer = listener.AcceptSocket();
            listener.Stop();
            peer.Receive(new byte[4096]);
            peer.Send(Encoding.ASCII.GetBytes("HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n"));
            while (first.State != PolledSocketState.Closed) Thread.Sleep(1);
        }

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
