using System;
using System.Globalization;
using System.Linq;

namespace Worldkeep
{
    /// <summary>What the world's versions of a call tell about a result that was saved for or looked up, which other bindings may read.</summary>
    internal sealed class CallHistory
    {
        private const string UntilMark = "until:";

        /// <summary>The one with the result's id, unless that is gone.</summary>
        private readonly Signature own;
        /// <summary>Null if the world lacks the call.</summary>
        private readonly Signature current;
        private readonly bool hasId, hasFloated;

        /// <param name="versions">The current one first.</param>
        /// <param name="hasFloated">It ran in the version `id`, and not in a later one.</param>
        public CallHistory((uint Id, Signature Types)[] versions, uint? id, bool hasFloated)
        {
            (current, own) = (versions.Length > 0 ? versions[0].Types : null, Array.Find(versions, it => it.Id == id).Types);
            (hasId, this.hasFloated) = (id != null, hasFloated);
        }

        /// <summary>
        /// A publish that reorders unnamed fields leaves the call none of its ids. So a result under an id that is left has the
        /// present order, and any other may have a former one.
        /// </summary>
        public bool IsReorderedFor(Signature reader)
        {
            var former = Array.FindAll(current?.Gone ?? Array.Empty<string>(), Crossing.IsFormerOrder);
            return hasId && former.Length > 0 && reader.Orders?.Length > 0 && former.Any(reader.Orders.Contains) == (own != null);
        }

        /// <summary>
        /// Whether it may have run in a later version, whose result the world cut down to its own. The schema need not list that
        /// version any more, nor the call. An error has no offset.
        /// </summary>
        public bool MayBeCut(ulong? offset) => !hasFloated && !(offset <= CurrentUntil) && (own == null || own != current);

        /// <summary>An offset up to which its version was the current one. Release 0.4.0 noted none.</summary>
        private ulong? CurrentUntil => own?.Gone.FirstOrDefault(it => it.StartsWith(UntilMark, StringComparison.Ordinal)) is string mark
            && ulong.TryParse(mark.Substring(UntilMark.Length), NumberStyles.None, CultureInfo.InvariantCulture, out ulong offset) ? offset : (ulong?)null;
    }
}
