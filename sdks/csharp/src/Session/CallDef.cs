namespace Worldkeep
{
    /// <summary>A call's name, and the types that its bytes are in.</summary>
    internal sealed class Signature
    {
        public readonly string Name;
        public readonly WireType Arguments, Value, Error;

        public Signature(string name, WireType arguments, WireType value, WireType error) =>
            (Name, Arguments, Value, Error) = (name, arguments, value, error);

        public bool Fits(Signature worlds) =>
            Arguments.Fits(worlds.Arguments) && Value.Fits(worlds.Value) && Error.Fits(worlds.Error);

        public bool AgreesWith(Signature other) =>
            Arguments.AgreesWith(other.Arguments) && Value.AgreesWith(other.Value) && Error.AgreesWith(other.Error);
    }

    /// <summary>A call's name and types. `worldkeep generate csharp` writes one for each call.</summary>
    public sealed class CallDef<TArguments, TValue, TError>
    {
        internal readonly Signature Signature;

        public CallDef(string name, Codec<TArguments> arguments, Codec<TValue> value, Codec<TError> error)
        {
            (Arguments, Value, Error) = (arguments, value, error);
            Signature = new Signature(name, arguments.Type, value.Type, error.Type);
        }

        public string Name => Signature.Name;

        public Codec<TArguments> Arguments { get; }

        public Codec<TValue> Value { get; }

        public Codec<TError> Error { get; }
    }
}
