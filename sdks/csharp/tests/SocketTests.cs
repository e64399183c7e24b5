using System;
using System.Diagnostics;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Threading;

namespace Worldkeep.Tests
{
    /// <summary>A real link, whose node the test plays over loopback.</summary>
    internal static class SocketTests
    {
        private const int PatienceMs = 60_000;

        private sealed class Ends : IDisposable
        {
            public readonly SocketLink Link;
            public readonly NetworkStream Node;
            public readonly UdpClient Datagrams;
            private readonly Cipher cipher = new Cipher(new Reader(new byte[32]));
            private IPEndPoint client;
            private long packets;

            public Ends(string scheme)
            {
                var listener = Listen(out Datagrams);
                Datagrams.Client.ReceiveTimeout = PatienceMs;
                var dial = new Dial { Address = new Uri($"{scheme}://{listener.LocalEndpoint}/") };
                var decoder = new FrameDecoder(new Cache(Array.Empty<TableDef>()));
                Link = new SocketLink(dial, new ClientOptions(), decoder, new ManualResetEventSlim());
                Node = listener.AcceptTcpClient().GetStream();
                Node.ReadTimeout = PatienceMs;
                listener.Stop();
            }

            /// <summary>A port that is free for TCP may be taken for UDP.</summary>
            private static TcpListener Listen(out UdpClient datagrams)
            {
                while (true)
                {
                    var listener = new TcpListener(IPAddress.Loopback, 0);
                    listener.Start();
                    try
                    {
                        datagrams = new UdpClient((IPEndPoint)listener.LocalEndpoint);
                        return listener;
                    }
                    catch (SocketException error) when (error.SocketErrorCode == SocketError.AddressAlreadyInUse)
                    {
                        listener.Stop();
                    }
                }
            }

            public void Write(params byte[] bytes) => Node.Write(bytes, 0, bytes.Length);

            /// <summary>The path's ID and keys are all zeros.</summary>
            public void GiveKeys() =>
                Write(ConnectionTests.Upgraded(ConnectionTests.ReadUpgrade(Node), "8246 8000").Concat(new byte[68]).ToArray());

            public void AwaitDatagram() => Datagrams.Receive(ref client);

            public void Answer(string hex)
            {
                var packet = new Writer().Fixed((ulong)++packets, Opener.NumberBytes).Raw(Hex.Parse(hex));
                cipher.Seal(packets, packet, Opener.NumberBytes);
                Datagrams.Send(packet.Buffer, packet.Length, client);
            }

            public void Dispose()
            {
                Link.Close();
                Node.Dispose();
                Datagrams.Dispose();
            }
        }

        private static void Await(Func<bool> condition) => Check.Equal(true, SpinWait.SpinUntil(condition, PatienceMs));

        /// <summary>Runs it while every thread that the shared pool may have is taken.</summary>
        internal static void WithPoolFull(Action run)
        {
            ThreadPool.GetMaxThreads(out int workersMax, out int others);
            ThreadPool.GetMinThreads(out int workersMin, out _);
            int workers = Math.Max(workersMin, Environment.ProcessorCount);
            Check.Equal(true, ThreadPool.SetMaxThreads(workers, others));
            var freed = new ManualResetEventSlim();
            for (int count = 0; count < 2 * workers; count++) ThreadPool.QueueUserWorkItem(_ => freed.Wait());
            try
            {
                run();
            }
            finally
            {
                freed.Set();
                ThreadPool.SetMaxThreads(workersMax, others);
            }
        }

        /// <summary>It runs with the load, since the unit tests also run without a JIT, which Mono's TLS needs.</summary>
        internal static void CheckThatPartOfATlsRecordIsASignOfLife()
        {
            using var ends = new Ends("wss");
            ends.Node.ReadByte();
            double before = Clock.Now;
            ends.Write(0x16, 3, 3, 0x40, 0, 2);
            Await(() => ends.Link.HeardAt >= before);
        }

        public static void DatagramsAreRepeatedWhileTheGameFillsThePool() => WithPoolFull(() =>
        {
            using var ends = new Ends("ws");
            ends.GiveKeys();
            for (int probe = 0; probe < 3; probe++) ends.AwaitDatagram();
        });

        public static void AWebSocketThatBringsPartOfAMessageHasNotDied()
        {
            const string challenge = "020000000000000000", nothingHasCome = "01000000";
            using var ends = new Ends("ws");
            ends.GiveKeys();
            ends.AwaitDatagram();
            ends.Answer(challenge);
            Await(() => ends.Link.UsesDatagrams);
            ends.Link.Send(new byte[1], 1);
            ends.Link.Send(new byte[5000], 5000);
            ends.Write(0x82, 126, 0xff, 0xff);
            // The link's only step so far is that it has opened.
            bool HasEnded() => ends.Link.Decoder.Steps.Count > 1;
            for (int answers = 0; answers < Policy.MissesMax + 5 && !HasEnded(); answers++)
            {
                ends.AwaitDatagram();
                ends.Write(0);
                ends.Answer(nothingHasCome);
            }
            Check.Equal(false, HasEnded());
        }

        public static void AClosedPortForDatagramsCostsNoProcessorTime()
        {
            using var ends = new Ends("ws");
            ends.Datagrams.Dispose();
            ends.GiveKeys();
            Thread.Sleep(1500);
            var before = Process.GetCurrentProcess().TotalProcessorTime;
            Thread.Sleep(2000);
            Check.Equal(true, Process.GetCurrentProcess().TotalProcessorTime - before < TimeSpan.FromSeconds(0.5));
        }

        /// <summary>Loopback never lets a UDP socket fill, so one for TCP stands in.</summary>
        public static void SendingDoesNotWaitForAFullSocket()
        {
            var unread = new TcpListener(IPAddress.Loopback, 0);
            unread.Start();
            using var socket = new Socket(AddressFamily.InterNetwork, SocketType.Stream, ProtocolType.Tcp);
            socket.Connect(unread.LocalEndpoint);
            socket.Blocking = false;
            var sender = new Thread(() =>
            {
                var bytes = new byte[Policy.DatagramBytesMax];
                for (int count = 0; count < 50_000; count++) SocketLink.SendOrDrop(socket, bytes, bytes.Length);
            });
            sender.Start();
            bool hasEnded = sender.Join(PatienceMs);
            unread.Stop();
            sender.Join();
            Check.Equal(true, hasEnded);
        }
    }
}
