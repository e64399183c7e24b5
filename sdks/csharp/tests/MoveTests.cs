using System;
using System.Collections.Generic;
using System.Threading.Tasks;
using Bindings;

namespace Worldkeep.Tests
{
    internal static class MoveTests
    {
        /// <summary>It has the claims {"iss":"i","sub":"s"}.</summary>
        private const string Token = "h.eyJpc3MiOiJpIiwic3ViIjoicyJ9.";

        public static void ItPlaysOnIfTheNextNodeRefusesAndMovesWithAFreshToken()
        {
            var options = new ClientOptions
            {
                Nodes = new[] { "a", "b:1", "c:2" },
                PreferredNode = 0,
                Tables = Tables.All,
                SilenceMax = TimeSpan.FromHours(1),
                Token = Token + "old",
                FreshToken = () => Task.FromResult(Token + "new"),
            };
            var node = new FakeNode(options, fakedLinks: 9).Live();
            var (first, heard) = (node.Link, new List<string>());
            node.Client.Disconnected += error => heard.Add(error.Message);
            void Ask(string name, Func<Writer, Writer> answer)
            {
                first.Give(node.Message(ServerMessage.Move).Count(2).String("stranger:1").String(name).Bool(true));
                node.Poll();
                Check.Equal(ClientMessage.MoveRequest, (ClientMessage)node.Link.Sent[0][1]);
                node.Give(answer(new Writer().Varint(0).Byte((int)ItemKind.Message)));
            }
            Ask("c:2", frame => frame.Count((int)ServerMessage.Progress).Varint(9));
            Ask("b:1", frame => frame.Count((int)ServerMessage.Close).Count((int)EndReason.Unauthenticated).String("expired"));
            Check.Equal("0 Live 1", $"{node.Client.Node} {node.Client.Status} {node.Client.Cache.Offset}");

            Ask("c:2", frame => frame.Count((int)ServerMessage.MoveAccepted));
            Check.Equal($"2 Live 1 {Token}new", $"{node.Client.Node} {node.Client.Status} {node.Link.Decoder.Announced} {node.Client.Token}");
            Check.Equal("", string.Join(" ", heard));
        }

        public static void ANodeThatHasBeenSlowIsGivenUpLaterUntilAMinuteHasPassed()
        {
            var (suspicion, added) = (new Suspicion { Node = (7, 300) }, new List<double>());
            foreach (var (heardAt, silence) in new[] { (0, 300), (1000, 600), (2000, 1200), (4000, 2400), (70_000, 300) })
            {
                suspicion.Rings(heardAt + silence, heardAt, 0);
                added.Add(suspicion.Patience(1500));
            }
            Check.Equal("0 1500 4500 4500 0", string.Join(" ", added));
        }
    }
}
