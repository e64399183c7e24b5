namespace Worldkeep
{
    /// <summary>The latest term and offset that a client has seen, so that it never resumes into another history.</summary>
    internal readonly struct HistoryMark
    {
        public readonly ulong Term, Offset;

        public HistoryMark(ulong term, ulong offset) => (Term, Offset) = (term, offset);

        public static HistoryMark? Read(Reader reader) =>
            reader.Bool() ? new HistoryMark(reader.Varint(), reader.Varint()) : (HistoryMark?)null;

        public static Writer Write(Writer writer, HistoryMark? history) =>
            history is HistoryMark mark ? writer.Bool(true).Varint(mark.Term).Varint(mark.Offset) : writer.Bool(false);
    }
}
