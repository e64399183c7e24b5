using System;
using System.Collections.Generic;
using System.Linq;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>A game records a purchase once, wherever it dies between receiving, reading, saving and acknowledging.</summary>
    internal static class CrashTests
    {
        private enum Step { Receive, Read, Save, Acknowledge }

        private static FakeNode Start(byte[] saved) =>
            new FakeNode(new ClientOptions { Tables = Tables.All, ManualAcknowledge = true, Saved = saved });

        private static ulong AcknowledgedByHello(FakeNode node)
        {
            var hello = new Reader(node.Link.Sent[0]);
            _ = (hello.Varint(), hello.Varint(), hello.Varint(), hello.String(), hello.Bool());
            Check.Equal(true, hello.Bool());
            _ = (new Identity(hello), hello.Varint());
            return hello.Varint();
        }

        /// <summary>The last save, the outcomes that were stored with it, and the most that the world may have been told.</summary>
        private static (byte[] Saved, List<string> Recorded, ulong Acknowledged) DieAfter(Step[] steps)
        {
            var node = Start(null).WithoutHandler().Live();
            var call = node.Client.Call(Calls.Transfer, new Transfer(), 9);
            var (saved, recorded, read) = (node.Client.Save(), new List<string>(), new List<string>());
            node.Poll();
            bool hasCome = false, wasRead = false;
            foreach (var step in steps)
            {
                switch (step)
                {
                    case Step.Receive when !hasCome:
                        hasCome = true;
                        node.Commit(1, 42);
                        break;
                    case Step.Read when hasCome && !wasRead:
                        wasRead = true;
                        var outcome = call.GetResult();
                        read.Add($"{outcome.Label} {outcome.Kind}");
                        break;
                    case Step.Save:
                        saved = node.Client.Save();
                        recorded.AddRange(read);
                        read.Clear();
                        break;
                    // The manual has a game store what it has read before it acknowledges.
                    case Step.Acknowledge when read.Count == 0:
                        node.Client.Acknowledge();
                        break;
                }
            }
            node.Close(EndReason.Silent);
            return (saved, recorded, AcknowledgedByHello(node));
        }

        private static List<string> ReportedAfterRestart(byte[] saved, ulong told)
        {
            var (node, reported) = (Start(saved), new List<string>());
            node.Client.Finished += outcome => reported.Add($"{outcome.Label} {outcome.Kind}");
            ulong acknowledged = Math.Max(told, AcknowledgedByHello(node));
            var welcome = node.Message(ServerMessage.Welcome).Varint(0).Raw(new byte[32]).Varint(FakeNode.Stream).Varint(2);
            welcome.Varint(acknowledged).Bool(false).Varint(2).Raw(acknowledged == 0 ? new byte[] { 1, 1 } : new byte[] { 0 });
            node.Give(welcome.Varint(1).Zigzag(0).Varint(0).Count(0));
            node.Block(1, "account", Tables.Account.Row.Type, new Writer());
            node.Poll();
            if (acknowledged == 0) node.Commit(1, 42);
            Check.Equal(("", 0), (node.TakeRequests(), node.Client.PendingCalls));
            return reported;
        }

        public static void APurchaseIsRecordedOnceAfterACrashAtAnyStep()
        {
            // A step that does nothing stands for an earlier crash.
            for (int number = 0; number < 1 << 10; number++)
            {
                var steps = new Step[5];
                for (int at = 0; at < steps.Length; at++) steps[at] = (Step)(number >> 2 * at & 3);
                var (saved, recorded, acknowledged) = DieAfter(steps);
                for (ulong told = 0; told <= acknowledged; told++)
                    Check.Equal($"{number}: 9 Committed", $"{number}: {string.Join(", ", recorded.Concat(ReportedAfterRestart(saved, told)))}");
            }
        }
    }
}
