using System.Linq;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>A node of a later version has more features, fields, messages and reasons.</summary>
    internal static class VersionTests
    {
        private static readonly byte[] LaterFields = Enumerable.Repeat((byte)0xff, 200).ToArray();

        /// <summary>Gives the frame's one message more fields, and an unknown message after it.</summary>
        private static Writer FromLaterNode(Writer frame)
        {
            var reader = new Reader().Over(frame);
            var later = new Writer().Varint(reader.Varint());
            reader.Byte();
            foreach (byte[] known in new[] { reader.Raw(reader.Left), new byte[] { 100 } })
                later.Count((known.Length + LaterFields.Length) << 3 | (int)ItemKind.Message).Raw(known).Raw(LaterFields);
            return later;
        }

        private static Writer Reason(Writer writer, bool isTemporary) => writer.String("Later").Bool(isTemporary).String("why");

        public static void AClientPlaysOnALaterNode()
        {
            var node = new FakeNode { Features = ulong.MaxValue, Rewrite = FromLaterNode }.Live(new Account { Id = 1 });
            var call = node.Client.Call(Calls.Transfer, new Transfer());
            node.Poll();
            var outcome = Reason(node.Outcome(1, OutcomeKind.Refused).Count((int)Refusal.Other), true).Raw(LaterFields).End();
            node.Link.Give(node.Transaction(outcome).Raw(FakeNode.Inserts(Tables.Account.Row, new[] { new Account { Id = 2 } })));
            node.Poll();
            Check.Equal(("Refused Other Later: why", true), (call.Result.ToString(), call.Result.IsTemporary));
            Check.Equal((Status.Live, 2), (node.Client.Status, node.Client.Cache.Table(Tables.Account).Rows.Count));
        }

        public static void ALaterReasonToCloseSaysWhetherToComeBack()
        {
            foreach (bool isTemporary in new[] { true, false })
            {
                var node = new FakeNode { Rewrite = FromLaterNode }.Live();
                node.Give(Reason(node.Message(ServerMessage.Close).Count(13), isTemporary));
                Check.Equal(false, node.Client.Status == Status.Live);
                Check.Equal(isTemporary ? null : "Other: Later: why", node.Client.StopReason?.Message);
            }
        }

        public static void AnotherBuildsWelcomeEndsResumingUntilASnapshotHasCome()
        {
            var node = new FakeNode { Build = 6 }.Live();
            (byte, ulong) BuildAndOffsetOfNextHello()
            {
                node.Close(EndReason.Silent);
                // Only the sign-in's ID, time and age, three varints, follow the build.
                return (Enumerable.Reverse(node.Link.Sent[0]).Where(it => it < 0x80).ElementAt(3), node.Offset);
            }
            Check.Equal(((byte)6, 1ul), BuildAndOffsetOfNextHello());
            node.Build = 7;
            node.Welcome();
            Check.Equal(((byte)7, 0ul), BuildAndOffsetOfNextHello());
            node.Live();
            Check.Equal(((byte)7, 1ul), BuildAndOffsetOfNextHello());
        }

        public static void AnUnselectedColumnIsNotReadFromOneThatHasItsFormerName()
        {
            var bytes = new Writer().Varint(0).String("#").Count(2)
                .Varint(1).Bytes(new Writer().Count(1).String("coins").ToArray()).Varint(4).Bytes(new byte[] { 1 })
                .String("hero").Count(1).Count(1);
            new Member("gold", Codec.I64.Type).Write(bytes);
            var shape = new Shape(new Reader(bytes.Count(0).ToArray()));
            var own = new TableDef<Account, Unit>("hero", Codec.Unit, new string[0],
                Codec.I64.Field("coins", (ref Account it) => ref it.Gold, was: "gold"));
            var error = Check.Throws<ConnectionException>(() => new RowReader<Account>(shape, own));
            Check.Equal(true, error.Message.Contains("no column `coins`"));
        }

        public static void AnEarlierNodeStopsTheClientWithAdvice()
        {
            var node = new FakeNode();
            node.Give(new Writer().Raw(new byte[] { 0, 7, 1, 0, 1 }));
            Check.Equal(true, node.Client.StopReason.Message.Contains("upgrade the nodes"));
        }
    }
}
