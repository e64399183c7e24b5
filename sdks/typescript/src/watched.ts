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
    this.source.then(this.onTaken, this.onTaken);
    return this.source.then(onValue, onError);
  }
}

/**
 * Returns a test of whether the program's own code waits for the promise, by `await` or by `then`.
 * `Promise.all` and its like do not count, since they may keep the value to themselves.
 *
 * The language fixes what each of them does: `await` reads only `constructor`, and they read that and
 * then call `then`.
 */
export function watchWaiters<T>(promise: Promise<T>, onChange: () => void): () => boolean {
  let waiters = 0;
  let wasJustRead = false;
  const get = () => {
    waiters++;
    wasJustRead = true;
    onChange();
    return Promise;
  };
  const value: Promise<T>["then"] = (onValue, onError) => {
    const counted = wasJustRead ? waiters - 1 : waiters + Number(Boolean(onValue));
    const next = Promise.prototype.then.call(promise, onValue, onError);
    [waiters, wasJustRead] = [counted, false];
    return next as Promise<never>;
  };
  Object.defineProperty(promise, "constructor", { get });
  // biome-ignore lint/suspicious/noThenProperty: it is a promise.
  Object.defineProperty(promise, "then", { value });
  return () => waiters > 0;
}
