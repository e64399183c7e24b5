let turn = Promise.resolve();

/**
 * An `await` resumes a microtask after its promise has handed the result over. Promises that settle
 * together are spaced out, so that the code behind one runs before the next counts as taken.
 */
function nextTurn(): Promise<void> {
  turn = turn.then().then();
  return turn;
}

/** A promise that tells when its result reaches code which has asked for it. */
export class Watched<T> extends Promise<T> {
  static override get [Symbol.species]() {
    return Promise;
  }

  constructor(
    private readonly source: Promise<T>,
    private readonly onTaken: () => void,
  ) {
    super(() => {});
  }

  // biome-ignore lint/suspicious/noThenProperty: it is a promise.
  override then<A = T, B = never>(
    onValue?: ((value: T) => A | PromiseLike<A>) | null,
    onError?: ((error: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    const inTurn = this.source.finally(nextTurn);
    inTurn.then(this.onTaken, this.onTaken);
    return inTurn.then(onValue, onError);
  }
}
