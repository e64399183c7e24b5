using System;
using System.Collections.Generic;

namespace Worldkeep
{
    /// <summary>A one-off query's rows, in the query's order if it has one.</summary>
    public sealed class QueryRows<TRow>
    {
        internal QueryRows(ulong offset, TRow[] rows) => (Offset, Rows) = (offset, rows);

        public ulong Offset { get; }

        public IReadOnlyList<TRow> Rows { get; }
    }

    internal sealed class RowsAnswer
    {
        public readonly uint Ticket;
        public readonly QueryException Error;
        public readonly Shape Shape;
        public readonly ulong Offset;
        private readonly int count;
        private readonly byte[] rows;

        public RowsAnswer(Reader reader)
        {
            Ticket = reader.U32();
            if (reader.Bool()) Error = QueryException.Read(reader);
            else (Offset, Shape, count, rows) = (reader.Varint(), new Shape(reader), reader.Int(), reader.Bytes());
        }

        public QueryRows<TRow> Read<TRow>(TableDef<TRow> def) where TRow : struct
        {
            if (def.Name != Shape.Name) throw new ArgumentException($"the query selects from `{Shape.Name}`, not `{def.Name}`");
            var (reader, rowReader, read) = (new Reader(rows), new RowReader<TRow>(Shape, def), new List<TRow>());
            while (read.Count < count) read.Add(rowReader.ReadRow(reader));
            reader.Finish();
            return new QueryRows<TRow>(Offset, read.ToArray());
        }
    }

    internal sealed class FoundAnswer
    {
        public readonly RequestId Request;
        public readonly uint? Call;
        private readonly WireOutcome outcome;
        private readonly ulong mark;

        public FoundAnswer(Reader reader)
        {
            Request = new RequestId(reader.Varint(), reader.Varint());
            outcome = reader.Variant(3) switch
            {
                0 => WireOutcome.Read(reader),
                1 => new WireOutcome { Kind = OutcomeKind.Pending },
                _ => new WireOutcome { Kind = OutcomeKind.Gone },
            };
            (Call, mark) = (reader.Bool() ? reader.U32() : (uint?)null, reader.Varint());
        }

        /// <summary>Null for none. Release 0.1.0 saved no mark, and any twin's connection came after the stream's first.</summary>
        public WireOutcome OutcomeMarked(ulong own) =>
            outcome.Kind is not (OutcomeKind.Pending or OutcomeKind.Gone) && mark == Math.Max(own, 1) ? outcome : null;

        /// <summary>Gives the result these types only if it was written in them.</summary>
        public Outcome Read(Catalog catalog, Signature signature)
        {
            var target = mark != 0 ? catalog?.WithId(signature, Call) : catalog?.Current(signature);
            // An outcome from release 0.1.0 has no mark, and comes with the lowest id that no call has. A call above that may
            // have replaced one with other types.
            var types = mark != 0 || target?.Id < Call ? target?.Types : null;
            return new Outcome(Request, 0, types, outcome, catalog?.HistoryOf(signature, target?.Id, hasFloated: false));
        }
    }

    /// <summary>A node lets 1,024 changes and questions, or 1 MiB, wait for their answers. Each kind gets half.</summary>
    internal static class Unanswered
    {
        private const int CountMax = 512, BytesMax = 512 << 10;

        /// <summary>Writes the message after those that were sent, if the node has room for it.</summary>
        public static bool WriteNext<T>(Writer writer, List<T> all, Func<T, byte[]> message, ref int sent)
        {
            if (sent == all.Count || sent >= CountMax) return false;
            int bytes = 0;
            for (int at = 0; at <= sent; at++) bytes += message(all[at]).Length;
            if (bytes > BytesMax) return false;
            writer.Raw(message(all[sent++]));
            return true;
        }
    }

    /// <summary>One-off queries and look-ups that have no answer yet. A node answers them in order.</summary>
    internal sealed class Questions
    {
        /// <summary>`Take` returns false for an answer to another question.</summary>
        private readonly List<(byte[] Message, Func<object, bool> Take, Action<Exception> Fail)> open = new();
        private int sent;
        private uint nextTicket;

        public void Ask<TRow>(Query query, Func<Shape, TableDef<TRow>> def, Pending<QueryRows<TRow>> pending) where TRow : struct
        {
            uint ticket = nextTicket++;
            var message = new Writer().Start(ClientMessage.Query).Varint(ticket).Raw(query.Encode()).End();
            Wire.CheckSize("the query", message.Length, Wire.QueryBytesMax);
            Push<RowsAnswer, QueryRows<TRow>>(message, pending, rows => rows.Ticket == ticket,
                rows => rows.Error == null ? rows.Read(def(rows.Shape)) : throw rows.Error);
        }

        public void LookUp<T>(RequestId request, Func<FoundAnswer, T> read, Pending<T> pending) =>
            Push(LookupOf(request), pending, found => found.Request.Equals(request), read);

        /// <summary>The client's own look-up, which no game waits for.</summary>
        public void LookUp(RequestId request, Action<FoundAnswer> take, Action<Exception> fail)
        {
            bool Take(object given)
            {
                if (!(given is FoundAnswer found && found.Request.Equals(request))) return false;
                take(found);
                return true;
            }
            open.Add((LookupOf(request).ToArray(), Take, fail));
        }

        private static Writer LookupOf(RequestId request) =>
            new Writer().Start(ClientMessage.Lookup).Varint(request.Stream).Varint(request.Sequence).End();

        private void Push<TAnswer, T>(Writer message, Pending<T> pending, Func<TAnswer, bool> fits, Func<TAnswer, T> read)
        {
            bool Take(object given)
            {
                if (!(given is TAnswer answer && fits(answer))) return false;
                try
                {
                    pending.Settle(read(answer));
                }
                catch (Exception error)
                {
                    // The cache is not touched, so only this question fails.
                    pending.Settle(default, error);
                }
                return true;
            }
            open.Add((message.ToArray(), Take, error => pending.Settle(default, error)));
        }

        public void AskAgain() => sent = 0;

        public bool WriteNext(Writer writer) => Unanswered.WriteNext(writer, open, question => question.Message, ref sent);

        public void Answer(object answer)
        {
            if (sent == 0 || !open[0].Take(answer)) throw Ending.Broken("an answer to no question");
            open.RemoveAt(0);
            sent--;
        }

        public void Stop(Exception error)
        {
            foreach (var question in open) question.Fail(error);
            open.Clear();
        }
    }
}
