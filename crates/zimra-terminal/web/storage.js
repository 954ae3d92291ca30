// JSON values in local storage, which all tabs share.

/**
 * Each value is an item of its own, so two tabs that add values do not overwrite each other's.
 * @template T
 */
export class StoredMap {
	#prefix;

	/** @param {string} name */
	constructor(name) {
		this.#prefix = `zimra.${name}.`;
	}

	/**
	 * @param {string} key
	 * @returns {T | null}
	 */
	get(key) {
		return JSON.parse(localStorage.getItem(this.#prefix + key) ?? "null");
	}

	/**
	 * @param {string} key
	 * @param {T} value
	 */
	set(key, value) {
		localStorage.setItem(this.#prefix + key, JSON.stringify(value));
	}

	/** @param {string} key */
	delete(key) {
		localStorage.removeItem(this.#prefix + key);
	}

	clear() {
		this.#listKeys().forEach(key => this.delete(key));
	}

	/** Returns the values in the order of their keys. */
	values() {
		return this.#listKeys().flatMap(key => this.get(key) ?? []);
	}

	#listKeys() {
		return Object.keys(localStorage)
			.filter(name => name.startsWith(this.#prefix))
			.map(name => name.slice(this.#prefix.length))
			.sort();
	}
}
