// The edits, reactions and deletions of one conversation.
//
// Pages, events and replies arrive in any order, so the record with the highest number counts.

export class Annotations {
	/** @type {Map<number, Edit>} By the number of their message. */
	#edits = new Map();
	/** @type {Map<number, Map<string, Reaction>>} By the number of their message, and by account. */
	#reactions = new Map();
	/** @type {Set<number>} */
	#deletedSequences = new Set();

	/** @param {Message} record Any record, also a message with its annotations. */
	addRecord(record) {
		const {kind, sequence, target_sequence = sequence, sender_id, emoji} = record;
		const edit = kind === "edit" ? {sequence, text: record.text ?? ""} : record.edit;
		if (edit && edit.sequence > (this.#edits.get(target_sequence)?.sequence ?? 0)) {
			this.#edits.set(target_sequence, edit);
		}
		const added =
			kind === "reaction" ? [{sequence, account_id: sender_id, emoji}] : record.reactions;
		for (const reaction of added ?? []) {
			const reactions = this.#reactions.get(target_sequence) ?? new Map();
			if (reaction.sequence <= (reactions.get(reaction.account_id)?.sequence ?? 0)) continue;
			this.#reactions.set(target_sequence, reactions.set(reaction.account_id, reaction));
		}
		if (kind.startsWith("deleted")) this.addDeletion(sequence);
	}

	/** @param {number} sequence */
	addDeletion(sequence) {
		this.#deletedSequences.add(sequence);
		this.#edits.delete(sequence);
	}

	/**
	 * Returns `message` as it is now.
	 * @param {Message} message
	 * @returns {Message}
	 */
	updateMessage(message) {
		const {conversation_id, sequence, sender_id, created_at} = message;
		if (this.#deletedSequences.has(sequence)) {
			return {conversation_id, sequence, sender_id, created_at, kind: "deleted", text: null};
		}
		const reactions = [...(this.#reactions.get(sequence)?.values() ?? [])].filter(
			reaction => reaction.emoji && !this.#deletedSequences.has(reaction.sequence),
		);
		return {...message, edit: this.#edits.get(sequence), reactions};
	}
}

/**
 * Returns whether `record` is only shown as a part of another.
 * @param {Message} record
 */
export function isAnnotation({kind}) {
	return ["edit", "reaction", "deleted_annotation"].includes(kind);
}
