using System;
using System.IO;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Threading;

namespace Worldkeep
{
    /// <summary>
    /// A WebSocket with datagrams beside it. One thread reads each socket, a third writes to the WebSocket and a fourth keeps
    /// time. So the game never waits for the network, and the link never waits for the game's pool of threads.
    /// </summary>
    internal sealed class SocketLink : Link, ICarriers
    {
        private const string AskForDatagrams = "datagrams=1";
        /// <summary>A node that agrees starts its first message with these two bytes, as no frame does.</summary>
        private const ulong KeysMark = 0x0080;
        /// <summary>How many milliseconds a closed link has to write what is left.</summary>
        private const int LingerMax = 1000;
        /// <summary>A buffer that one large message has grown past this is given back.</summary>
        private const int KeptBytesMax = 1 << 20;

        /// <summary>Guards the fields below. Nothing that may wait is done under it.</summary>
        private readonly object gate = new object();
        private readonly Alarm alarm = new Alarm();
        private Socket tcp, udp;
        private WebSocket webSocket;
        private DatagramPath path;
        /// <summary>It goes as on a plain connection, since the node may not have answered yet.</summary>
        private bool hasSentHello;
        private double closeSocketsAt = double.PositiveInfinity;
        private Writer output = new Writer();
        /// <summary>The frames that the path has delivered, each after its length.</summary>
        private Writer inbox = new Writer();
        /// <summary>Held by the thread that decodes the inbox, which keeps the frames in order.</summary>
        private readonly Reader draining = new Reader();
        private Writer drained = new Writer();

        public SocketLink(Dial dial, ClientOptions options, FrameDecoder decoder, ManualResetEventSlim arrival)
            : base(decoder, arrival)
        {
            Start("timer", KeepTime);
            Start("socket", () => ReadWebSocket(dial, options));
        }

        public override bool UsesDatagrams => path?.UsesDatagrams ?? false;

        public override void Send(byte[] bytes, int count)
        {
            lock (gate)
            {
                if (path == null || !hasSentHello) SendReliably(bytes, count);
                else path.Send(Clock.Now, bytes, count);
                hasSentHello = true;
                PollPath();
            }
        }

        public override void Close()
        {
            lock (gate)
            {
                path?.Finish(Clock.Now);
                base.Close();
                Monitor.PulseAll(gate);
                CloseSocketsIn(webSocket == null ? 0 : LingerMax);
            }
        }

        /// <summary>Closing a socket may wait for its readers, so the game's thread never does it.</summary>
        private void CloseSocketsIn(double delay)
        {
            lock (gate) alarm.RingBy(closeSocketsAt = Math.Min(closeSocketsAt, Clock.Now + delay));
        }

        private void Start(string name, Action run) =>
            new Thread(() => ReportErrorOf(run)) { Name = $"worldkeep {name}", IsBackground = true }.Start();

        private void ReportErrorOf(Action run)
        {
            try
            {
                run();
            }
            catch (Exception error)
            {
                // On a thread of its own, any exception would end the game's process.
                if (!IsClosed) End(error);
            }
        }

        private Socket Keep(ref Socket field, Socket socket)
        {
            lock (gate)
            {
                if (!IsClosed) return field = socket;
            }
            socket.Close();
            throw Ending.Closed();
        }

        private Stream Connect(Dial dial, ClientOptions options)
        {
            var address = dial.Address;
            bool isSecure = address.Scheme is "wss" or "https";
            Exception failure = new IOException($"{address.Host} has no address");
            foreach (var host in dial.InTurn(Dns.GetHostAddresses(address.IdnHost)))
            {
                DialledAt = Clock.Now;
                try
                {
                    Keep(ref tcp, new Socket(host.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true })
                        .Connect(host, address.Port >= 0 ? address.Port : isSecure ? 443 : 80);
                }
                catch (SocketException error)
                {
                    tcp?.Close();
                    failure = error;
                    continue;
                }
                DialledAt = double.PositiveInfinity;
                var plain = new SocketStream(tcp, HeardWebSocket);
                if (!isSecure) return plain;
                var secure = new SslStream(plain, false, options.ValidateCertificate);
                secure.AuthenticateAsClientAsync(address.IdnHost).GetAwaiter().GetResult();
                return secure;
            }
            throw failure;
        }

        private void HeardWebSocket()
        {
            Heard();
            lock (gate) path?.HeardWebSocket();
        }

        private void ReadWebSocket(Dial dial, ClientOptions options)
        {
            double started = Clock.Now;
            var stream = Connect(dial, options);
            var socket = new WebSocket(stream, payload => Write(WebSocket.Pong, payload, payload.Length));
            string ask = options.WebSocketOnly ? "" : (dial.Address.Query == "" ? "?" : "&") + AskForDatagrams;
            socket.Upgrade(new Uri(dial.Address.AbsoluteUri + ask));
            lock (gate) webSocket = socket;
            Start("writer", () => WriteWebSocket(stream));
            Opened(Clock.Now - started);
            var (message, reader) = (new Writer(), new Reader());
            for (bool isFirst = true; !IsClosed; isFirst = false, message = Reused(message))
            {
                socket.Read(message);
                reader.Over(message);
                if (path != null) Receive(reader, isDatagram: false);
                else if (isFirst && reader.Left > 2 && reader.Fixed(2) == KeysMark) OpenPath(reader);
                else Decode(message.Buffer, 0, message.Length);
            }
        }

        private static Writer Reused(Writer buffer) => buffer.Buffer.Length > KeptBytesMax ? new Writer() : buffer.Clear();

        private void WriteWebSocket(Stream stream)
        {
            try
            {
                for (var writing = new Writer(); ; writing = Reused(writing))
                {
                    lock (gate)
                    {
                        while (output.Length == 0 && !IsClosed) Monitor.Wait(gate);
                        (writing, output) = (output, writing);
                    }
                    if (writing.Length == 0) break;
                    stream.WriteHere(writing.Buffer, writing.Length);
                }
                CloseSocketsIn(0);
            }
            catch (IOException)
            {
                // The reader reports it, after any frame that says why.
            }
        }

        private void Write(int opcode, byte[] payload, int count)
        {
            lock (gate)
            {
                webSocket.Frame(output, opcode, payload, count);
                Monitor.PulseAll(gate);
            }
        }

        public void SendReliably(byte[] bytes, int count) => Write(WebSocket.Binary, bytes, count);

        public void SendDatagram(byte[] bytes, int count) => SendOrDrop(udp, bytes, count);

        /// <summary>Mono's `Send` tries again without end while a socket is full, even one that does not block.</summary>
        internal static void SendOrDrop(Socket socket, byte[] bytes, int count)
        {
            if (socket?.Poll(0, SelectMode.SelectWrite) == true) socket.Send(bytes, 0, count, SocketFlags.None, out _);
        }

        public void Deliver(byte[] bytes, int start, int count) => inbox.Count(count).Raw(bytes, start, count);

        /// <summary>A node behind a proxy may give its own address after the keys.</summary>
        private EndPoint DatagramAddress(Reader keys)
        {
            const int keysBytes = 68;
            if (keys.Left <= keysBytes) return tcp.RemoteEndPoint;
            var rest = new Reader().Over(keys.Buffer, keys.Position + keysBytes, keys.Left - keysBytes);
            var address = new IPAddress(rest.Raw(16));
            return new IPEndPoint(address.IsIPv4MappedToIPv6 ? address.MapToIPv4() : address, (rest.Byte() << 8) | rest.Byte());
        }

        private void OpenPath(Reader keys)
        {
            try
            {
                var node = DatagramAddress(keys);
                Keep(ref udp, new Socket(node.AddressFamily, SocketType.Dgram, ProtocolType.Udp)).Connect(node);
                udp.Blocking = false;
                Start("datagrams", ReadDatagrams);
            }
            catch (SocketException)
            {
                // No datagram passes, so the WebSocket carries everything.
                udp?.Close();
                udp = null;
            }
            lock (gate)
            {
                path = new DatagramPath(Clock.Now, keys, this);
                PollPath();
            }
        }

        private void ReadDatagrams()
        {
            const int waitMicros = 250_000;
            var (datagram, reader) = (new byte[2 * Policy.DatagramBytesMax], new Reader());
            while (!IsClosed)
            {
                // On .NET a pending error ends the wait with `false`, and only a read clears it.
                udp.Poll(waitMicros, SelectMode.SelectRead);
                int count = udp.Receive(datagram, 0, datagram.Length, SocketFlags.None, out var error);
                if (error == SocketError.Success) Receive(reader.Over(datagram, 0, count), isDatagram: true);
                // Such as a closed port, which the probes find out about. The pause keeps a lasting error from spinning.
                else if (error != SocketError.WouldBlock) Thread.Sleep(1);
            }
        }

        private void Receive(Reader bytes, bool isDatagram)
        {
            lock (gate)
            {
                if (IsClosed) return;
                if (isDatagram) path?.ReceiveDatagram(Clock.Now, bytes);
                else path.ReceiveReliable(Clock.Now, bytes);
                PollPath();
            }
            lock (draining)
            {
                lock (gate) (inbox, drained) = (Reused(drained), inbox);
                for (draining.Over(drained); draining.Left > 0;)
                {
                    int count = draining.Length();
                    Decode(draining.Buffer, draining.Skip(count), count);
                }
            }
            if (path?.HasWebSocketDied == true) throw new IOException("the WebSocket has died, though datagrams still pass");
        }

        private void KeepTime()
        {
            Action poll = () =>
            {
                lock (gate) PollPath();
            };
            // The thread goes on after an error, since it has yet to close the sockets.
            for (alarm.Wait(); !MustCloseSockets(); alarm.Wait()) ReportErrorOf(poll);
            tcp?.Close();
            udp?.Close();
        }

        private bool MustCloseSockets()
        {
            lock (gate)
            {
                alarm.RingBy(closeSocketsAt);
                return Clock.Now >= closeSocketsAt;
            }
        }

        private void PollPath()
        {
            if (path == null || IsClosed) return;
            double now = Clock.Now;
            if (path.NextWake <= now) path.Poll(now);
            alarm.RingBy(path.NextWake);
        }
    }
}
