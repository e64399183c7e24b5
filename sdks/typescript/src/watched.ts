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
