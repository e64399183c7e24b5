using System;
using System.Globalization;

namespace Worldkeep
{
    /// <summary>
    /// A stream and a sequence number, written as `12-3`. It is `0-0` for a call that never had one, or was saved before
    /// that.
    /// </summary>
    public readonly struct RequestId : IEquatable<RequestId>
    {
        public readonly ulong Stream, Sequence;

        public RequestId(ulong stream, ulong sequence) => (Stream, Sequence) = (stream, sequence);

        public static RequestId Parse(string text) => text.Split('-') is { Length: 2 } parts
            ? new RequestId(ulong.Parse(parts[0], NumberStyles.None), ulong.Parse(parts[1], NumberStyles.None))
            : throw new FormatException($"`{text}` is not a request ID, which looks like 12-3");

        public bool Equals(RequestId other) => Stream == other.Stream && Sequence == other.Sequence;

        public override string ToString() => $"{Stream}-{Sequence}";
    }

    public enum OutcomeKind
    {
        /// <summary>It ran, and the cache shows its changes.</summary>
        Committed,
        /// <summary>The game's logic returned an error. Nothing changed.</summary>
        Rejected,
        /// <summary>The logic panicked or passed a limit. Nothing changed.</summary>
        Failed,
        /// <summary>It changed nothing, and will never run.</summary>
        Refused,
        /// <summary>It may have run. That cannot be known any more, as when the client was away for too long.</summary>
        Unknown,
        /// <summary>It never ran: another client with the same save used its ID, perhaps for the same purpose.</summary>
        IdTaken,
        /// <summary>Its result does not fit the types that it was read as. It committed if it has an offset.</summary>
        Undecodable,
        /// <summary>Only from a look-up: it has no outcome yet, and may still run.</summary>
        Pending,
        /// <summary>Only from a look-up: it was acknowledged, has expired, or is not this identity's.</summary>
        Gone,
    }

    /// <summary>In the order of their numbers on the wire.</summary>
    public enum Refusal
    {
        Overloaded, OverBudget, DiskFull, Cancelled, UnknownCall, BadArguments, TooLarge, Forbidden, BadModule, DryRun,
        MemoryFull, PublishUnderWay,
        /// <summary>One that a later version has added. The outcome's message starts with its name.</summary>
        Other,
    }

    /// <summary>An outcome apart from its request.</summary>
    internal sealed class WireOutcome
    {
        public static readonly WireOutcome Unknown = new WireOutcome { Kind = OutcomeKind.Unknown };
        public static readonly WireOutcome IdTaken = new WireOutcome { Kind = OutcomeKind.IdTaken };

        public OutcomeKind Kind;
        public ulong? Offset;
        /// <summary>The encoded value or error.</summary>
        public byte[] Result;
        public Refusal? Refusal;
        public string Message = "";
        /// <summary>Only for the refusal `Other`.</summary>
        public bool IsTemporary;

        public static WireOutcome Committed(ulong offset, byte[] value) => new WireOutcome { Offset = offset, Result = value };

        public static WireOutcome Refused(Refusal refusal, string message = "") =>
            new WireOutcome { Kind = OutcomeKind.Refused, Refusal = refusal, Message = message };

        public static WireOutcome Read(Reader reader) => (OutcomeKind)reader.Variant(4) switch
        {
            OutcomeKind.Committed => Committed(reader.Varint(), reader.Bytes()),
            OutcomeKind.Rejected => new WireOutcome { Kind = OutcomeKind.Rejected, Result = reader.Bytes() },
            OutcomeKind.Failed => new WireOutcome { Kind = OutcomeKind.Failed, Message = reader.String() },
            _ => ReadRefusal((Refusal)reader.Variant((int)Worldkeep.Refusal.Other + 1), reader),
        };

        private static WireOutcome ReadRefusal(Refusal refusal, Reader reader)
        {
            var outcome = Refused(refusal, ReadDetail(refusal, reader));
            if (refusal == Worldkeep.Refusal.Other) (outcome.IsTemporary, outcome.Message) = Wire.ReadOtherReason(reader);
            return outcome;
        }

        private static string ReadDetail(Refusal refusal, Reader reader) => refusal switch
        {
            Worldkeep.Refusal.TooLarge => $"the request has {reader.Varint()} bytes, over the limit of {reader.Varint()}",
            Worldkeep.Refusal.BadArguments or Worldkeep.Refusal.BadModule or Worldkeep.Refusal.DryRun
                or Worldkeep.Refusal.MemoryFull => reader.String(),
            _ => "",
        };
    }

    /// <summary>How a request ended.</summary>
    public class Outcome
    {
        /// <summary>The types that the result is in, if they are known.</summary>
        private readonly Signature signature;
        private readonly CallHistory history;
        private protected WireOutcome wire;

        internal Outcome(RequestId request, ulong label, Signature signature, WireOutcome wire, CallHistory history = null) =>
            (Request, Label, this.signature, this.wire, this.history) = (request, label, signature, wire, history);

        private protected Outcome(Outcome other) : this(other.Request, other.Label, other.signature, other.wire, other.history) { }

        public RequestId Request { get; }

        /// <summary>The game's own number for the call, or 0.</summary>
        public ulong Label { get; }

        /// <summary>The call's name. It is empty for a publish.</summary>
        public string Name => signature?.Name ?? "";

        public OutcomeKind Kind => wire.Kind;

        /// <summary>Set if it committed.</summary>
        public ulong? Offset => wire.Offset;

        public Refusal? Refusal => wire.Refusal;

        /// <summary>Whether it was refused, and the same call may succeed later.</summary>
        public bool IsTemporary =>
            Refusal is Worldkeep.Refusal.Overloaded or Worldkeep.Refusal.OverBudget or Worldkeep.Refusal.DiskFull
                or Worldkeep.Refusal.MemoryFull or Worldkeep.Refusal.PublishUnderWay || wire.IsTemporary;

        /// <summary>Whether it was refused because its time to expire had passed.</summary>
        public bool IsExpired => Refusal == Worldkeep.Refusal.Other && Message.StartsWith("Expired:", StringComparison.Ordinal);

        /// <summary>More about a failure or a refusal. It may be empty.</summary>
        public string Message => wire.Message;

        /// <summary>Reads the result by a call's types, as for a call that comes from a save.</summary>
        public Outcome<TValue, TError> As<TArguments, TValue, TError>(CallDef<TArguments, TValue, TError> call) =>
            new Outcome<TValue, TError>(this, call.Signature, call.Value, call.Error);

        /// <summary>Throws if the reader's types lack the result, or if the module may have returned something else.</summary>
        private protected T Read<T>(Signature reader, Codec<T> codec)
        {
            var written = Kind == OutcomeKind.Committed ? signature?.Value : signature?.Error;
            string worldsName = signature?.Present?.Name ?? Name;
            bool isMeant = reader.Name == Name || reader.Name == worldsName
                || reader.Was == worldsName && signature?.Present?.ReusesName != true;
            bool isReadable = written != null && isMeant && history?.IsReorderedFor(reader) != true;
            if (isReadable && written == codec.Type) return codec.Decode(wire.Result);
            if (isReadable && history?.MayBeCut(Offset) == true && Narrowing.MayHaveLost(written, codec.Type, wire.Result))
                throw new DecodeException("it was asked for in an earlier version of the call, which may lack a part of it");
            var recode = (isReadable ? Crossing.Reading(signature.Gone).TryRecode(written, codec.Type) : null)
                ?? throw new DecodeException("it is the result of another call, or the call's types have changed");
            return codec.Decode(recode.Convert(wire.Result));
        }

        public override string ToString() => $"{Kind} {Refusal} {Message}".Replace("  ", " ").TrimEnd();
    }

    public sealed class Outcome<TValue, TError> : Outcome
    {
        private readonly TValue value;
        private readonly TError error;

        internal Outcome(Outcome outcome, Signature reader, Codec<TValue> values, Codec<TError> errors) : base(outcome)
        {
            try
            {
                if (Kind == OutcomeKind.Committed) value = Read(reader, values);
                else if (Kind == OutcomeKind.Rejected) error = Read(reader, errors);
            }
            catch (Exception problem)
            {
                // The codec may be the game's own.
                wire = new WireOutcome { Kind = OutcomeKind.Undecodable, Offset = Offset, Message = problem.Message };
            }
        }

        /// <summary>Throws unless the call committed.</summary>
        public TValue Value =>
            Kind == OutcomeKind.Committed ? value : throw new InvalidOperationException($"the call has no value: {this}");

        /// <summary>Throws unless the game's logic rejected the call.</summary>
        public TError Error =>
            Kind == OutcomeKind.Rejected ? error : throw new InvalidOperationException($"the call has no error: {this}");

        public override string ToString() => Kind == OutcomeKind.Rejected ? $"{Kind} {error}" : base.ToString();
    }
}
