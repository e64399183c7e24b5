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

        public static void ACallThatWasSavedBeforeTheSchemaCameHasItsWholeResult()
        {
            foreach (var (count, hasGems) in new[] { (1, false), (5, true), (5, false) })
            {
                var node = Meet(First(hasGems));
                node.Client.Call(Open, new Chests { Count = (byte)count });
                byte[] saved = node.Client.Save();
                Publish(node, First(hasGems));
                node.Poll();
                Check.Equal($"1:6(0{count})", node.TakeRequests());
                foreach (var each in new[] { node, Meet(First(hasGems), saved, node.LastMark) })
                {
                    int gems = -1;
                    each.Client.Finished += outcome => gems = outcome.As(Open).Value.Gems;
                    each.Give(each.Outcome(1, OutcomeKind.Committed).Varint(1).Bytes(new byte[] { 7, 50 }).End());
                    Check.Equal(50, gems);
                }
            }
        }
    }
}
