using System;

namespace Worldkeep
{
    // The enums are in the order of their numbers on the wire.
    internal enum ItemKind : byte { Transaction, Insert, Update, Delete, Event, Committed, Outcome, Message }

    internal enum ClientMessage { Hello, Request, Acknowledge, Change, Query, Lookup, Goodbye, Ping, MoveRequest, Discard, Refused, FallbackRequest }

    internal enum RequestAction { Call, Refuse, Publish, ExpiringCall = 7 }

    internal enum ServerMessage
    {
        Welcome, Close, Schema, Resumed, Block, ChangeRefused, Rows, Found, Progress, Term, QueriesSuspended, QueryRestored,
        CallLimit, Pong, Move, MoveAccepted, ResultVersion, Fallback, TablesKept,
        /// <summary>Any that a later version has added.</summary>
        Unknown,
    }

    internal static class Wire
    {
        public const int Version = 2;
        /// <summary>Bits of a Hello's and a Welcome's features.</summary>
        public const ulong ClockFeature = 2, MovesFeature = 16, PackedFeature = 32, HoldHelloFeature = 64;
        /// <summary>For how many milliseconds a node that does not serve may keep a Hello that has the last of those.</summary>
        public const double HelloHold = 1500;
        public const ulong ShortPartsFeature = 1, SignInsFeature = 128, ContinuesFeature = 256, WholeCountsFeature = 512;
        public const ulong ResultVersionsFeature = 1024, RefusalsFeature = 2048, FallbacksFeature = 4096, KeptTablesFeature = 8192;
        public const ulong SignInAgeFeature = 16384;
        public const string Path = "/v1/connect";
        public const int MessageBytesMax = 256 << 10;
        /// <summary>All queries must fit in one Hello, beside a token.</summary>
        public const int QueryBytesMax = MessageBytesMax - (32 << 10);
        public const int FrameBytesMax = 32 << 20;
        public const int ModuleBytesMax = 32 << 20;
        public const int ArgumentBytesMax = 64 << 10;
        public const ulong RequestsInFlightMax = 256;

        /// <summary>For any message but the Hello, which has no length. <see cref="Writer.End"/> must follow its fields.</summary>
        public static Writer Start(this Writer writer, ClientMessage message) => writer.StartSized().Count((int)message);

        /// <summary>It stands for each refusal and reason to close that a later version adds.</summary>
        public static (bool IsTemporary, string Text) ReadOtherReason(Reader reader)
        {
            string name = reader.String();
            return (reader.Bool(), $"{name}: {reader.String()}");
        }

        public static void CheckSize(string what, int bytes, int limit)
        {
            if (bytes > limit) throw new ArgumentException($"{what} would take {bytes} bytes, over the limit of {limit}");
        }
    }

    internal sealed class Welcome
    {
        /// <summary>A world's ID has the form of an identity.</summary>
        public readonly Identity World, Identity;
        public readonly ulong Features, Stream, NextSequence, Acknowledged, Mark, Term, Build;
        /// <summary>The world's time, in microseconds.</summary>
        public readonly long Time;
        public readonly string Token;
        public readonly ulong[] Marks;
        public readonly (ulong First, ulong Last)[] Gaps;
        /// <summary>Grows whenever a client signs in on the stream.</summary>
        public readonly ulong SignedInAt;

        public Welcome(Reader reader)
        {
            (Features, World, Identity) = (reader.Varint(), new Identity(reader), new Identity(reader));
            (Stream, NextSequence, Acknowledged) = (reader.Varint(), reader.Varint(), reader.Varint());
            Token = reader.Bool() ? reader.String() : null;
            (Mark, Marks, Term) = (reader.Varint(), reader.List(r => r.Varint()), reader.Varint());
            (Time, Build) = (reader.Zigzag(ulong.MaxValue), reader.Varint());
            Gaps = reader.List(r => (r.Varint(), r.Varint()));
            SignedInAt = (Features & Wire.SignInsFeature) != 0 ? reader.Varint() : 0;
        }

        /// <summary>Null unless the outcome is about to be sent again.</summary>
        public ulong? MarkOfOutcome(ulong sequence)
        {
            ulong position = unchecked(sequence - Acknowledged - 1);
            foreach (var (first, last) in Gaps)
            {
                if (last < sequence) position = unchecked(position - (last - first + 1));
                else if (first <= sequence) return null;
            }
            return position < (ulong)Marks.Length ? Marks[position] : null;
        }
    }

    internal sealed class Block
    {
        public readonly ulong Offset, Millis;
        public readonly bool IsSnapshot, HasAllEvents;
        public readonly Shape[] Shapes;
        /// <summary>The tables whose rows it replaces.</summary>
        public TableFeed[] Filled;

        /// <summary>Leaves the reader at the operations.</summary>
        public Block(Reader reader)
        {
            (Offset, Millis) = (reader.Varint(), reader.Varint());
            (IsSnapshot, HasAllEvents, Shapes) = (reader.Bool(), reader.Bool(), Shape.ReadAll(reader));
        }

        public Shape ShapeOf(string table) => Array.Find(Shapes, shape => shape.Name == table);
    }
}
