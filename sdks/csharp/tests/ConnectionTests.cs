using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Reflection;
using System.Security.Cryptography;
using System.Text;
using System.Threading;

namespace Worldkeep.Tests
{
    internal static class ConnectionTests
    {
        private static readonly TimeSpan Patience = TimeSpan.FromMinutes(1);

        private sealed class UnacceptedLink : Link
        {
            public UnacceptedLink(FrameDecoder decoder, ManualResetEventSlim arrival) : base(decoder, arrival) =>
                DialledAt = Clock.Now;

            public override void Send(byte[] bytes, int count) => throw new InvalidOperationException();
        }

        /// <summary>
        /// Plays a server that answers the upgrade with these bytes, given the right key. Returns why the client left it.
        /// </summary>
        private static ConnectionException EndingOf(Func<string, IEnumerable<byte>> answer)
        {
            var listener = new TcpListener(IPAddress.Loopback, 0);
            listener.Start();
            using var client =
                new Client(new ClientOptions { Nodes = new[] { listener.LocalEndpoint.ToString() }, SilenceMax = Patience });
            ConnectionException ending = null;
            client.Disconnected += error => ending ??= error;
            client.Stopped += error => ending ??= error;
            client.Flush();
            using var stream = listener.AcceptTcpClient().GetStream();
            listener.Stop();
            byte[] bytes = answer(ReadUpgrade(stream)).ToArray();
            stream.Write(bytes, 0, bytes.Length);
            Check.Equal(true, client.PollUntil(() => ending != null, Patience));
            return ending;
        }

        /// <summary>Returns the key that accepts it.</summary>
        internal static string ReadUpgrade(Stream stream)
        {
            string key = null;
            for (var request = new StreamReader(stream); request.ReadLine() is { Length: > 0 } line;)
            {
                if (line.StartsWith("Sec-WebSocket-Key: ")) key = line.Split(' ')[1];
            }
            byte[] hash = SHA1.Create().ComputeHash(Encoding.ASCII.GetBytes(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"));
            return Convert.ToBase64String(hash);
        }

        internal static IEnumerable<byte> Upgraded(string accept, string hex) =>
            Encoding.ASCII.GetBytes($"HTTP/1.1 101 OK\r\nsec-websocket-accept: {accept}\r\n\r\n")
                .Concat(Hex.Parse(hex.Replace(" ", "")));

        public static void AFrameMayComeInFragmentsAroundAPing()
        {
            Check.Equal("Denied: no", EndingOf(accept => Upgraded(accept, "0202 0007  8901 ff  8005 0104026e6f")).Message);
        }

        public static void HeartbeatsGoOnThroughALongFirstSnapshot()
        {
            const BindingFlags hidden = BindingFlags.Instance | BindingFlags.NonPublic;
            var node = new FakeNode();
            object session = typeof(Client).GetField("session", hidden).GetValue(node.Client);
            string SentAfter(double quiet)
            {
                node.Link.Sent.Clear();
                typeof(Session).GetField("sentAt", hidden).SetValue(session, Clock.Now - quiet);
                node.Poll();
                return string.Join(" ", node.Link.Sent.Select(message => (ClientMessage)message[1]));
            }
            Check.Equal("", SentAfter(Session.HeartbeatPeriod));
            node.Welcome();
            Check.Equal("Acknowledge", SentAfter(Session.HeartbeatPeriod));
            Check.Equal("", SentAfter(100_000));
        }

        public static void AWrongServerIsNamed()
        {
            Check.Equal("Network: the upgrade was answered with `HTTP/1.1 404 Not Found`",
                EndingOf(_ => Encoding.ASCII.GetBytes("HTTP/1.1 404 Not Found\r\n\r\n")).Message);
            Check.Equal("Network: the answer to the upgrade is not a WebSocket's", EndingOf(_ => Upgraded("other", "")).Message);
            Check.Equal("Network: a WebSocket frame is not binary", EndingOf(accept => Upgraded(accept, "8101 61")).Message);
            Check.Equal("Network: a WebSocket frame is masked or too large",
                EndingOf(accept => Upgraded(accept, "827f 7fffffffffffffff")).Message);
        }

        public static void AfterASilenceAMachineThatDoesNotAcceptIsPassedOverOnceAndThenItsNextAddressIsTried()
        {
            var (endings, dials) = (new List<EndReason>(), new List<Dial>());
            var options = new ClientOptions { Nodes = new[] { "a", "b" }, PreferredNode = 0,
                SilenceMax = TimeSpan.FromMilliseconds(500) };
            options.OpenLink = (dial, _, decoder, arrival) =>
            {
                dials.Add(dial);
                return new UnacceptedLink(decoder, arrival);
            };
            var node = new FakeNode(options, fakedLinks: 1).Live();
            node.Client.Disconnected += error => endings.Add(error.Reason);
            node.Client.PollUntil(() => dials.Count == 3, Patience);
            Check.Equal("NodeSilent Network NodeSilent", string.Join(" ", endings));
            Check.Equal("b0 a0 b1", string.Join(" ", dials.Select(dial => dial.Address.Host + dial.Unserved)));
        }

        public static void NodesThatCannotBeReachedCostOneDelayARound()
        {
            var dialer = new Dialer(new[] { "a", "b", "c" }, 0, 1000);
            var delays = Enumerable.Range(0, 60).Select(_ => dialer.Lost(0, isNodeAtFault: true)).ToList();
            Check.Equal(10, delays.Skip(30).Count(delay => delay >= 500));
        }

        public static void ALongDelayIsSpentAtANodeThatHoldsTheHello()
        {
            var (dialer, now) = (new Dialer(new[] { "a", "b", "c" }, 0, 2000), 0.0);
            for (int attempt = 0; attempt < 20; attempt++)
            {
                Check.Equal(true, dialer.Lost(now, isNodeAtFault: true) <= now + 640);
                dialer.Opened(now);
                Check.Equal(attempt >= 5, dialer.MayHoldHello);
                if (dialer.MayHoldHello) now += Wire.HelloHold;
            }
        }

        public static void AttemptsGoRoundANamesAddressesThoughItsServerTurnsThem()
        {
            var (dialer, tried) = (new Dialer(new[] { "a" }, 0, 0), "");
            foreach (string listed in new[] { "2 1", "1 2", "2 1", "3 2" })
            {
                var hosts = Array.ConvertAll(listed.Split(' '), last => System.Net.IPAddress.Parse($"127.0.0.{last}"));
                foreach (var host in dialer.Next.InTurn(hosts)) tried += host.GetAddressBytes()[3];
                tried += " ";
                dialer.Lost(0, isNodeAtFault: true);
            }
            Check.Equal("21 12 21 32 ", tried);
        }

        public static void ASilenceIsBorneForAsLongAsARequestMayFillTheUplink()
        {
            var options = new ClientOptions { Nodes = new[] { "a" }, SilenceMax = TimeSpan.FromSeconds(1) };
            var node = new FakeNode(options, fakedLinks: int.MaxValue);
            node.Live();
            double lostAt = 0;
            node.Client.Disconnected += _ => lostAt = Clock.Now;
            node.Client.Publish(new byte[10_000]);
            node.Poll();
            double heardAt = Clock.Now;
            node.Give(node.Message(ServerMessage.Progress).Varint(1));
            node.Client.PollUntil(() => lostAt > 0, Patience);
            Check.Equal(true, lostAt - heardAt >= 2500);
        }

        public static void OnlyUnansweredRequestsFromBeforeASilenceAddPatienceAndLessOnAWideUplink()
        {
            var uploads = new Uploads();
            uploads.Sent(0, 1, 1400);
            uploads.Answered(1, 1);
            uploads.Sent(10, 2, 16_000);
            uploads.Sent(20, 3, 16_000);
            Check.Equal(0.0, uploads.Patience(10));
            Check.Equal(3000.0, uploads.Patience(11));
            Check.Equal(4500.0, uploads.Patience(21));
            uploads.Answered(30, 2);
            Check.Equal(20.0, Math.Round(uploads.Patience(30)));
        }

        public static void AnAddressThatOpensAndTurnsTheClientAwayIsFollowedByTheNext()
        {
            var (starts, link) = (new List<int>(), (FakeNode.FakeLink)null);
            var options = new ClientOptions { Nodes = new[] { "a" }, SilenceMax = Patience };
            options.OpenLink = (dial, _, decoder, arrival) =>
            {
                starts.Add(dial.Unserved);
                return link = new FakeNode.FakeLink(decoder, arrival);
            };
            using var client = new Client(options);
            client.PollUntil(() => link?.Sent.Count == 1, Patience);
            link.Give(new Writer().Varint(0).Byte((int)ItemKind.Message).Count((int)ServerMessage.Close)
                .Count((int)EndReason.Unavailable).String("it is being drained"));
            client.PollUntil(() => starts.Count == 2, Patience);
            Check.Equal("0 1", string.Join(" ", starts));
        }
    }
}
