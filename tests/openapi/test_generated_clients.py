"""Generates clients from a running terminal's /openapi.json, and uses them. `run` starts this."""

import importlib
import os
import subprocess
import sys
import unittest
from pathlib import Path
from urllib.request import urlretrieve

URL = os.environ["TERMINAL_URL"]
PASSWORD = "correct horse"
DOCUMENT_PATH = "openapi.json"
EXPECTED_KINDS = ["text", "title_changed", "role_changed", "member_removed"]


def setUpModule():
    urlretrieve(f"{URL}/openapi.json", DOCUMENT_PATH)
    sys.path.append(os.getcwd())


def run_generator(command):
    result = subprocess.run(command.split(), capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} failed:\n{result.stdout}{result.stderr}")
    importlib.invalidate_caches()


def run_openapi_generator(options):
    run_generator(f"openapi-generator-cli generate --input-spec {DOCUMENT_PATH} {options}")


class GeneratedClientTest(unittest.TestCase):
    def test_openapi_python_client(self):
        options = f"--path {DOCUMENT_PATH} --meta none --fail-on-warning"
        run_generator(f"openapi-python-client generate {options}")
        from zimra_client import AuthenticatedClient, Client, models
        from zimra_client.api.accounts import get_profile, sign_up
        from zimra_client.api.conversations import (
            add_member,
            create_conversation,
            list_conversations,
            remove_member,
            set_title,
        )
        from zimra_client.api.messages import list_messages, send_message
        from zimra_client.api.posts import create_post, get_feed

        user, peer = (
            sign_up.sync(client=Client(URL), body=models.SignUpBody(handle, PASSWORD))
            for handle in ("first_user", "first_peer")
        )
        client = AuthenticatedClient(URL, token=user.token)
        keyed = {"client": client, "idempotency_key": "1"}
        group_id = create_conversation.sync(
            body=models.ConversationBody([peer.account_id], "a"), **keyed
        ).conversation_id
        message = send_message.sync(group_id, body=models.MessageBody(text="Hello"), **keyed)
        self.assertEqual((message.sequence, message.text), (1, "Hello"))
        group = set_title.sync(group_id, client=client, body=models.TitleBody("b"))
        self.assertEqual((group.title, len(group.members)), ("b", 2))
        role = models.MemberBody(models.Role.ADMIN)
        add_member.sync(group_id, peer.account_id, client=client, body=role)
        remove_member.sync(group_id, peer.account_id, client=client)
        records = list_messages.sync(group_id, client=client).items
        self.assertEqual([record.kind for record in records], EXPECTED_KINDS)
        create_conversation.sync(client=client, body=models.ConversationBody([peer.account_id]))
        rows = list_conversations.sync(client=client).items
        self.assertEqual(rows[0].peer.handle, "first_peer")
        self.assertEqual(rows[1].last_message.account_id, peer.account_id)
        create_post.sync(body=models.PostBody(text="Hello"), **keyed)
        self.assertEqual(get_feed.sync(client=client).items[0].author.handle, "first_user")
        self.assertEqual(get_profile.sync("me", client=client).post_count, 1)
        self.assertEqual(get_profile.sync("unknown", client=client).code, "not_found")

    def test_openapi_generator(self):
        run_openapi_generator("--generator-name python --output .")
        import openapi_client as api

        def create_client(token=None):
            return api.ApiClient(api.Configuration(host=URL, access_token=token))

        user, peer = (
            api.AccountsApi(create_client()).sign_up({"handle": handle, "password": PASSWORD})
            for handle in ("second_user", "second_peer")
        )
        client = create_client(user.token)
        conversations, messages = api.ConversationsApi(client), api.MessagesApi(client)
        member_ids = {"member_ids": [peer.account_id]}
        group_id = conversations.create_conversation(
            member_ids | {"title": "a"}, idempotency_key="1"
        ).conversation_id
        message = messages.send_message("1", group_id, {"text": "Hello"})
        self.assertEqual((message.sequence, message.text), (1, "Hello"))
        group = conversations.set_title(group_id, {"title": "b"})
        self.assertEqual((group.title, len(group.members)), ("b", 2))
        conversations.add_member(group_id, peer.account_id, member_body={"role": "admin"})
        conversations.remove_member(group_id, peer.account_id)
        records = messages.list_messages(group_id).items
        self.assertEqual([record.kind for record in records], EXPECTED_KINDS)
        conversations.create_conversation(member_ids)
        rows = conversations.list_conversations().items
        self.assertEqual(rows[0].peer.handle, "second_peer")
        self.assertEqual(rows[1].last_message.account_id, peer.account_id)
        api.PostsApi(client).create_post("1", {"text": "Hello"})
        self.assertEqual(api.PostsApi(client).get_feed().items[0].author.handle, "second_user")
        self.assertEqual(api.AccountsApi(client).get_profile("me").post_count, 1)

    def test_sequence_has_64_bits_in_a_typed_language(self):
        run_openapi_generator("--generator-name java --output java")
        (source_path,) = Path("java").rglob("Message.java")
        self.assertTrue("private Long sequence;" in source_path.read_text())
