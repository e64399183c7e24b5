using System;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>A client that was shipped ahead of its module, around that module's publish.</summary>
    internal static class LaterVersionTests
    {
        private struct Chests
        {
            public byte Count;
        }

        private struct Loot
        {
            public byte Gold, Gems;
        }

        private static readonly Field<Loot> Gold = Codec.U8.Field("gold", (ref Loot it) => ref it.Gold);

        private static readonly CallDef<Chests, Loot, string> Open = new(
            "open",
            Codec.Struct<Chests>("", Codec.U8.Field("count", (ref Chests it) => ref it.Count, new byte[] { 1 })),
            Codec.Struct<Loot>("Loot", Gold, Codec.U8.Field("gems", (ref Loot it) => ref it.Gems, new byte[] { 0 })),
            Codec.String);

        private static Signature First(bool hasGems) =>
            new("open", Codec.Unit.Type, hasGems ? Open.Value.Type : Codec.Struct<Loot>("Loot", Gold).Type, Codec.String.Type);

        private static Writer Definition(Writer writer, Signature call)
        {
            writer.String(call.Name).List(call.Arguments.Members, member => member.Write(writer));
            call.Value.Write(writer);
            call.Error.Write(writer);
            return writer.Byte(0);
        }

        /// <summary>The client's own call gets the id 6.</summary>
        private static void Publish(FakeNode node, Signature first)
        {
            byte[] former = Definition(new Writer().Count(1).Varint(5), first).ToArray();
            var schema = node.Message(ServerMessage.Schema).Varint(2).Count(0).Count(1).Varint(6);
            node.Link.Give(Definition(schema.String("#").Count(1).Varint(2).Bytes(former), Open.Signature));
        }

        private static FakeNode Meet(Signature first, byte[] saved = null, params ulong[] marks)
        {
            var node = new FakeNode(new ClientOptions { Tables = Tables.All, Saved = saved });
            node.Welcome(FakeNode.Stream, (ulong)marks.Length + 1, first, marks);
            node.Block(1, "account", Tables.Account.Row.Type, new Writer());
            node.Poll();
            return node;
        }

        /// <summary>Answers the first call with 7 gold and 50 gems, and returns what the game is told.</summary>
        private static string Answer(FakeNode node, ulong? version)
        {
            string told = null;
            node.Client.Finished += it => told = it.As(Open) is { Kind: OutcomeKind.Committed } read ? $"{read.Value.Gems}" : "unread";
            if (version != null) node.Give(node.Message(ServerMessage.ResultVersion).Varint(1).Varint(version.Value));
            node.Give(node.Outcome(1, OutcomeKind.Committed).Varint(1).Bytes(new byte[] { 7, 50 }).End());
            return told;
        }

        private static byte[] SaveOfOneCall(FakeNode node, int count = 1)
        {
            node.Client.Call(Open, new Chests { Count = (byte)count });
            return node.Client.Save();
        }

        public static void ACallThatWasSavedBeforeTheSchemaCameHasItsWholeResult()
        {
            foreach (var (count, hasGems) in new[] { (1, false), (5, true), (5, false) })
            {
                var node = Meet(First(hasGems));
                byte[] saved = SaveOfOneCall(node, count);
                Publish(node, First(hasGems));
                node.Poll();
                Check.Equal(($"1:6(0{count})", 1UL, "0001"), (node.TakeRequests(), node.LastMark, node.LastEnding));
                var restarted = Meet(First(hasGems), saved, 1);
                Publish(restarted, First(hasGems));
                Check.Equal(("50", "50"), (Answer(node, 6), Answer(restarted, 6)));
            }
        }

        public static void AResultInAVersionThatIsNotKnownIsNotRead()
        {
            byte[] saved = SaveOfOneCall(Meet(First(true)), count: 5);
            Check.Equal("unread", Answer(Meet(First(true), saved, 1), 9));
        }

        public static void ACallThatAnOlderTwinSentUnderAFlippedMarkIsReadInItsOwnTypes()
        {
            byte[] saved = SaveOfOneCall(Meet(First(false)));
            // Release 0.3.0 wrote the same, but for the list at the end.
            Array.Resize(ref saved, saved.Length - 3);
            Check.Equal("50", Answer(Meet(First(false), saved, 1 ^ 1 << 30), 6));
            var node = Meet(First(false), Meet(First(false), saved).Client.Save());
            // It does not float, and has a fingerprint since its count is left out.
            Check.Equal(("1:5()", "00008db7b120"), (node.TakeRequests(), node.LastEnding));
        }

        public static void ASavedCallKeepsTheReadingBehindItsExpiry()
        {
            using var stopped = new StoppedClock();
            var node = Meet(Open.Signature);
            node.Client.Call(Open, new Chests(), expires: TimeSpan.FromMilliseconds(100));
            foreach (var each in new[] { Meet(Open.Signature, node.Client.Save()), node })
            {
                each.Poll();
                each.TakeRequests();
                var ending = new Reader(Hex.Parse(each.LastEnding));
                Check.Equal((100_000L, 100UL, 0), (ending.Zigzag(ulong.MaxValue), ending.Varint(), ending.Left));
            }
        }
    }
}
