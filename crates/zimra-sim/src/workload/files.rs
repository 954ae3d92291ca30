//! Uploads, attachments and downloads. The history checks their results.

use bytes::Bytes;
use zimra_protocol::api::{
    Attachment, ConversationRequest, FileBytes, FileDescriptor, MediaPurpose, MediaRequest,
    Operation, PostRequest, Response, SendOptions, Upload,
};
use zimra_protocol::limits::{MAX_MEDIA_PART_BYTES, MEDIA_BLOCK_BYTES};
use zimra_protocol::{MediaId, SatelliteId, UploadId};

use super::Session;
use crate::checks::get_archive_holders;
use crate::simulation::Simulation;

const MAX_FILE_BYTES: usize = 5000;

impl Session {
    pub(super) async fn run_file_actions(&self) -> Result<(), String> {
        let simulation = &self.device.simulation;
        let Simulation { random, parameters, workload, .. } = &**simulation;
        let mut own_ids = Vec::new();
        while !workload.is_stopping.get() {
            let purpose = random.choose_item(&[MediaPurpose::Message, MediaPurpose::Post]);
            let media_id = *own_ids.push_mut(self.upload_file(purpose).await?);
            workload.files.borrow_mut().push(media_id);
            if let Some(operation) = self.build_attachment(purpose, media_id) {
                self.perform_request(self.device.build_request(operation)).await?;
            }
            if random.draw_bool(0.2) {
                let media_id = random.choose_item(&own_ids);
                simulation.checks.borrow_mut().deleted_files.push(media_id);
                let deletion = MediaRequest::DeleteMedia { media_id };
                self.perform_request(self.device.build_request(deletion)).await?;
            }
            for _ in 0..3 {
                let media_id = random.choose_item(&workload.files.borrow());
                self.read_file(media_id, 0).await;
                simulation
                    .sleep_for(random.draw_duration(0..parameters.max_action_interval_ms))
                    .await;
                simulation.wait_until(|| !simulation.cluster.borrow().is_stopped()).await;
            }
        }
        Ok(())
    }

    pub(super) async fn read_file(&self, media_id: MediaId, max_retry_count: u32) {
        let read =
            MediaRequest::ReadMedia { media_id, offset: 0, limit_bytes: MAX_MEDIA_PART_BYTES };
        _ = self.device.send_request(&self.device.build_request(read), max_retry_count).await;
    }

    /// Uploads in one request, or block by block.
    async fn upload_file(&self, purpose: MediaPurpose) -> Result<MediaId, String> {
        let random = &self.device.simulation.random;
        let (pattern, size_bytes) =
            (random.draw_bytes::<13>(), random.draw_number(1..=MAX_FILE_BYTES));
        let bytes = Bytes::from_iter(pattern.into_iter().cycle().take(size_bytes));
        let file = FileDescriptor::new("image/png".parse().expect("the type is accepted"), &bytes);
        let content = random.draw_bool(0.5).then(|| FileBytes(bytes.clone()));
        let mut upload =
            self.execute_upload(MediaRequest::CreateUpload { purpose, file, content }).await?;
        let upload_id = upload.upload_id;
        if upload.media.is_none() {
            let holders = self.list_part_holders(upload_id);
            for (offset, block) in (0..)
                .step_by(MEDIA_BLOCK_BYTES as usize)
                .zip(bytes.chunks(MEDIA_BLOCK_BYTES as usize))
            {
                let bytes = FileBytes(bytes.slice_ref(block));
                let write = self.device.execute_operation(MediaRequest::WritePart {
                    upload_id,
                    offset,
                    bytes,
                });
                write.await.map_err(|error| format!("a part of {upload_id} got {error}"))?;
            }
            upload = self.complete_upload(upload_id, &bytes, holders).await?;
        }
        upload.media.map(|media| media.media_id).ok_or(format!("{upload:?} is incomplete"))
    }

    /// Lists the holders of the upload `upload_id`, each with the damage count of its store.
    fn list_part_holders(&self, upload_id: UploadId) -> [(SatelliteId, u32); 3] {
        let simulation = &self.device.simulation;
        let key = simulation.cipher.decrypt_upload(upload_id).expect("the cluster issued the id");
        let cluster = simulation.cluster.borrow();
        let holders = get_archive_holders(&cluster, key.owner.cell);
        holders.map(|it| (it, cluster.satellites.get(&it).map_or(0, |it| it.archive.damage_count)))
    }

    /// No repair covers the parts of an upload, so one may be missing once two of the `holders` from its
    /// start have been damaged or replaced.
    async fn complete_upload(
        &self,
        upload_id: UploadId,
        bytes: &Bytes,
        holders: [(SatelliteId, u32); 3],
    ) -> Result<Upload, String> {
        loop {
            let result = self.execute_upload(MediaRequest::CompleteUpload { upload_id }).await;
            let current_holders = self.list_part_holders(upload_id);
            if result.is_ok()
                || holders.iter().filter(|it| current_holders.contains(it)).count() > 1
            {
                return result;
            }
            for range in
                self.execute_upload(MediaRequest::GetUpload { upload_id }).await?.missing_ranges
            {
                let bytes = FileBytes(bytes.slice(range.start as usize..range.end as usize));
                let write = MediaRequest::WritePart { upload_id, offset: range.start, bytes };
                _ = self.device.execute_operation(write).await;
            }
        }
    }

    async fn execute_upload(&self, request: MediaRequest) -> Result<Upload, String> {
        match self.device.execute_operation(request.clone()).await {
            Ok(Response::Upload(upload)) => Ok(upload),
            result => Err(format!("{request:?} returned {result:?}")),
        }
    }

    fn build_attachment(&self, purpose: MediaPurpose, media_id: MediaId) -> Option<Operation> {
        let (text, attachments) = (self.generate_text(), vec![Attachment::new(media_id)]);
        if purpose == MediaPurpose::Post {
            return Some(PostRequest::CreatePost { text, reply_to: None, attachments }.into());
        }
        let conversation_ids = Vec::from_iter(self.user.conversations.borrow().keys().copied());
        let conversation_id = self.device.simulation.random.try_choose_item(&conversation_ids)?;
        let options = SendOptions { attachments, ..SendOptions::default() }.into_field();
        Some(ConversationRequest::SendMessage { conversation_id, text, options }.into())
    }
}
