//! Messages with a file: its upload, the send, and one download.
//!
//! Most recipients are offline, and would download after the run. So the sender does that for them, which
//! reads the same holders. A file takes one request each way, as on any link above about 300 kbit/s.

use rand::RngCore;
use rand::rngs::SmallRng;
use zimra_protocol::api::{
    Attachment, ConversationRequest, FileBytes, FileDescriptor, MediaPurpose, MediaRequest,
    Operation, Response,
};
use zimra_protocol::limits::MAX_MEDIA_PART_BYTES;

use super::device::{Device, Label};
use super::writes::WriteSteps;
use crate::clock;
use crate::samples::SampleKind;

impl Device {
    /// Attaches a new file to the send `operation`, whose latency counts from the end of the upload.
    pub(super) async fn send_with_file(
        self,
        label: Label,
        mut operation: Operation,
        mut random: SmallRng,
    ) -> Option<()> {
        let load = &self.get_generator().plan.scenario.load;
        let mut content = vec![0; load.file_bytes.get() as usize];
        random.fill_bytes(&mut content);
        let file = FileDescriptor::new("image/jpeg".parse().ok()?, &content);
        let (purpose, content) = (MediaPurpose::Message, Some(FileBytes(content.into())));
        let create_label = || Some(Label::new(SampleKind::Other, clock::get_time()));
        let upload = MediaRequest::CreateUpload { purpose, file, content }.into();
        let Response::Upload(upload) = self.execute_operation(create_label(), upload).await.ok()?
        else {
            return None;
        };
        let media_id = upload.media?.media_id;
        let Operation::Conversation(ConversationRequest::SendMessage { options, .. }) =
            &mut operation
        else {
            return None;
        };
        options.get_or_insert_default().attachments.push(Attachment::new(media_id));
        let label = Label { scheduled_at: clock::get_time(), ..label };
        if label.scheduled_at >= self.get_generator().measurement.end {
            return None;
        }
        let steps = WriteSteps::sample(load, &mut random);
        self.clone().execute_write(label, operation, steps, random).await?;
        let download =
            MediaRequest::ReadMedia { media_id, offset: 0, limit_bytes: MAX_MEDIA_PART_BYTES };
        // The history tells whether a missing file was deleted with its message.
        let label = create_label().filter(|_| steps == WriteSteps::default());
        self.execute_operation(label, download.into()).await.ok().map(drop)
    }
}
