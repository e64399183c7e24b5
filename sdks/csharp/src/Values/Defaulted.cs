using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>Generated bindings have one for each member whose `#[default]` is not C#'s own.</summary>
    public interface IDefault<T>
    {
        Codec<T> Codec { get; }

        byte[] Encoded { get; }
    }

    /// <summary>
    /// Holds such a member. C# compares structs by their fields, so one that was never set must equal its default, and reading
    /// it must change neither that nor its hash.
    /// </summary>
    public struct Defaulted<T, TDefault> : IEquatable<Defaulted<T, TDefault>> where TDefault : struct, IDefault<T>
    {
        // Before .NET 9, a struct that starts with this one is hashed by this one's first field, and not by its method.
#pragma warning disable CS0169
        private readonly byte neverChanges;
#pragma warning restore CS0169
        private bool isSet, hasValue;
        private T value;

        /// <summary>Null leaves it at its default, since no value of the world's is null.</summary>
        public Defaulted(T value) : this() => (this.value, isSet, hasValue) = (value, value is not null, value is not null);

        /// <summary>The default is stored once it is read, so that a change to its elements is not lost.</summary>
        public T Read()
        {
            if (!hasValue) (value, hasValue) = (NewDefault(), true);
            return value;
        }

        public bool Equals(Defaulted<T, TDefault> other)
        {
            var own = this;
            if (isSet || other.isSet) return EqualityComparer<T>.Default.Equals(own.Read(), other.Read());
            // Each has its own copy of an array.
            var codec = default(TDefault).Codec;
            return codec.Encode(own.Read()).SequenceEqual(codec.Encode(other.Read()));
        }

        public override bool Equals(object other) => other is Defaulted<T, TDefault> same && Equals(same);

        public override int GetHashCode()
        {
            var (comparer, initial) = (EqualityComparer<T>.Default, NewDefault());
            // Each copy of an array has its own hash.
            return comparer.Equals(initial, NewDefault()) ? comparer.GetHashCode(isSet ? value : initial) : 0;
        }

        private static T NewDefault() => default(TDefault).Codec.Decode(default(TDefault).Encoded);
    }
}
