namespace Worldkeep
{
    /// <summary>A call's name, and the types that its bytes are in.</summary>
    internal sealed class Signature
    {
        public readonly string Name;
        public readonly WireType Arguments, Value, Error;
        /// <summary>The parameters and fields that were dropped, so that no default may stand for them.</summary>
        public string[] Gone = System.Array.Empty<string>();
        /// <summary>Its name in an earlier release.</summary>
        public string Was;
        /// <summary>Whether another call of its release had its name.</summary>
        public bool ReusesName;
        /// <summary>A mark for the order of each of its tuples. Null if it comes from a save, which does not keep them.</summary>
        public string[] Orders;
        /// <summary>The world's present definition of the call, which may have renamed it.</summary>
        public Signature Present;
        /// <summary>The id of the version that a save names.</summary>
        public uint? SavedId;

        public Signature(string name, WireType arguments, WireType value, WireType error) =>
            (Name, Arguments, Value, Error) = (name, arguments, value, error);
    }

    /// <summary>A call's name and types. `worldkeep generate csharp` writes one for each call.</summary>
    public sealed class CallDef<TArguments, TValue, TError>
    {
        internal readonly Signature Signature;

        public CallDef(string name, Codec<TArguments> arguments, Codec<TValue> value, Codec<TError> error,
            string was = null, bool reusesName = false, string[] orders = null)
        {
            (Arguments, Value, Error) = (arguments, value, error);
            Signature = new Signature(name, arguments.Type, value.Type, error.Type)
            {
                Was = was,
                ReusesName = reusesName,
                Orders = orders ?? System.Array.Empty<string>(),
            };
        }

        public string Name => Signature.Name;

        public Codec<TArguments> Arguments { get; }

        public Codec<TValue> Value { get; }

        public Codec<TError> Error { get; }
    }
}
